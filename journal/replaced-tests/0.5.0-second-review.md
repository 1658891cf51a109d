# Second review of the test changes since fcb0fa23

Checked by a model reviewer that did not write the changes. It read the diffs up to 004c0cc7, and ran nothing.

## [The export's memory](0.5.0-export-memory.md)

**Not as strict.** It is stricter on a cost that follows the conflict: 1.0 copies of the values in place of 2.1. It is looser on a
constant cost: 380 MiB in place of 200, and the largest measured growth is 244. A bound near 300 MiB would recover part of that.

The spread shows that the old bound was wrong. It does not show that the cost is constant, because both ends of the range rise by
about 85 MiB from 100 to 400 MB. No run of the new test against the bug is recorded. Its 3.6 copies would fail.

## [The narrowed checks](0.5.0-audit.md)

| Change | Verdict |
|---|---|
| 221d6ba2: reads, `contested`, lost writes of the service, purges, erasures and cancellations | Stricter: each exemption is a subset of the former one |
| 221d6ba2: `is_kept_by_leaf` | Stricter for a write that a leaf holds unread. **Looser in one undeclared case:** a write that a leaf had shown, but that is no longer live there at the gap, need not return from that leaf |
| 221d6ba2: scopes by id | Stricter for renamed scopes. **Looser in one case:** if the cloud ends without a scope's id, another scope of that name no longer makes its saved puts a finding |
| 221d6ba2: gaps with overrides | More combinations, but **fewer seeds without a gap's exemptions**: 40% of the `--all-features` seeds with a restore and a removal or override now have a gap. That the pinned seeds keep their kinds was not verified |
| 2f9f36da: loss windows and refusals | Stricter. The three changed records omit only evidence that the new rule uses |
| 2f9f36da: the recorder's reports | The same checks. It now reports an outcome for each dependency without an executor in a sequence |
| 8885f1bf | Stricter: three new tests, and a disconnection needs a new term |

## Other entries

| Change | Verdict |
|---|---|
| [`sessions.rs`](0.5.0-restore.md) | As strict: one exact reason |
| `full_disk.rs` | It accepts **one more close reason**, and is as strict on its promise: neither confirms the write. Neither test asserts that a `Restart` precedes `NotEvaluated` |
| [Refunds](0.5.0-refunds.md) | As strict: each result and charge is exact. The expected behavior changed: a deleted private scope refuses a second refund after one from before its deletion |

Every other new entry already has a verdict.

## Changes without an entry

No assertion of a remaining test was removed or weakened, and no passing test became ignored or an expected failure.

| Change | Verdict |
|---|---|
| `no_number_of_later_writes_evicts_a_range` | As strict: it has 70,000 ranges as before, and checks every version |
| `request_id_stays_taken_after_a_restore_has_lost_its_scope`, the outbox's test of an unstored `Retry-After`, and two former expected failures in `own_writes.rs` and one in `peers.rs` | Stricter: more cases, or the former failure must pass |
| 25 scripts of known bugs were deleted with their fixes. One has [an entry](0.5.0-75.md) | **Weaker in scope:** each bug's file names a test, but these mostly run in one process, where 23 scripts ran the real programs |
| Of those, `upgraded-erasure-stalls-on-full-disks` | **Weaker:** its replacements do not run 0.4.0 |
| Of those, `gap-and-override-break-causal-order` and `current-read-is-refused-as-stale` | **Fewer seeds:** the first keeps its three named seeds, and drops the 150 from 4500000090. Scripted tests replace the second |
