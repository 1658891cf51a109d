# A repair omitted a confirmed value whose unsent overwrites were lost

**Found by** the simulator, in seed 101000 with the kinds `device-damage,restore-cycle`, on 48084af's change before its rebase.

**Symptom.** A restore lost a confirmed value. The rewound store overwrote it twice, and was damaged. The repair listed both
overwrites as lost and called that list complete, but the confirmed value was gone too.

**Cause.** The index omits a rewound write that an unsent one supersedes. That had two effects:

| The confirmed value | Effect | Fix |
|---|---|---|
| Is damaged, as in the seed | Nothing listed it | The report is incomplete if a rewound store loses writes and its log or pending table is damaged |
| Is intact, and so is the last overwrite, but not that write's transaction | The overwrite counted as kept, so the value was dropped | Only a write of an intact transaction counts as kept |

The second row was the first guess at the seed's cause. Its test failed, but its fix left the seed unchanged.

**Tests.** `a_report_is_incomplete_if_a_confirmed_value_is_lost_with_its_overwrites` and
`a_reupload_keeps_a_value_whose_last_overwrite_is_lost_with_its_transaction`. Each fails without its fix. The seed passes because
its report says "at least". The damaged value has no other copy, and stays lost.

In seed 100708, on e1171e8's change before its rebase, a reupload made the cloud retire its own intact copy of such a value. With
these fixes applied there, the seed passes and the value stays.
