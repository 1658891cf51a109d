# A repair restarted three times for one restore

**Found by** the simulator, in about one of 30,000 seeds. Seeds with six digits need `--kinds device-damage restore-cycle`.

**Symptom.** A repair ended its sessions more often than the simulator's limit of two. Nothing was lost, and a `sync` continues through that.

| Seeds | Cause | Fix |
|---|---|---|
| 990091935, 325487 | The plan kept an older value, because its overwrite was destroyed. The same reupload had an unsent write of that item, so the next plan retired the value | The plan counts the unsent writes that the reupload has |
| 990009293, 991010255 | A further restore came between a reupload and its download, which the simulator counted for the new one | It counts for the restore of its reupload |
| 134777, 327698 | Another store delivered a destroyed write after the plan. Only that showed the write's key, or let its predecessors go | The simulator allows one more reupload for exactly that |

No plan can avoid the last case, because it precedes the delivery. Without the second reupload a superseded value would stay.

**Rejected.** Retiring the version by an ordinary write: every release takes a device's `Retire` for a put whose value was left out.

**Test.** `one_reupload_retires_the_value_that_its_unsent_write_replaces` failed without the fix. The tests in `repair_restarts.rs` bound the
simulator's rules.

**Cost.** A rewound store's repair reads its unsent writes once more for each plan.
