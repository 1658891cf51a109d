# Changed checks: leaves

| Check | Change | Verdict |
|---|---|---|
| A peer sync with a leaf | Recorded in one direction | Right: a leaf serves no log, and its peer may be behind. Syncs of full replicas are unchanged. Only the scenario tests and the final states check the writes that a leaf hands over |
| Grants and leaves' cursors | Skipped after the first gap | It was looser. Each must now be in the archive, or have been in it before a gap |
| Leaves' reports | Waived at a gap | Right: no hold awaits a leaf. Each full replica with a lost position must still be awaited. A waiver also turns off the check that it has reported by the hold's end, in these seeds only |
| Unsubscribing with damage | Not from a prefix that the leaf's actions write | Right: a store that has lost an action takes its resubmission for a new one, which is then the documented error |
| `unverifiable` | Accepted after any later unsubscription | It was looser. The prefix must now cover one of the action's reads |

## Second check

Model-labelled, by reading only.

| Check | Verdict |
|---|---|
| `WriteLost` | Needs a gap: only `record_gap` records it, after `lose_uploads`. It excuses only the service's writes, a leaf's unsubscribed ones, and those that a lost write of the service may have replaced. Where a write's version is unknown it matches by key and value, so it can also excuse an equal earlier write |
| The service's lost writes in `knowledge.rs` | Slightly looser than its comment: it does not test for a gap. It tests for a waiver and a saved write of the service that ends within a lost interval, and the simulator records a write only once the archive's time has reached that end. Both are compared in milliseconds, so a write in the millisecond in which the last upload started may qualify without a gap. After one gap it applies to every later restore with a waiver, and to all of the cloud's clock |
| Devices whose enrollment was lost | Needs the kind `archive-gap`: `is_hidden_by_gap` tests the kind and not the restore. With that kind, only the restore of a deleted household (kind `deletion`) has no gap. It is looser there: a leaf need not be awaited. Full replicas that the restored log lists must still be awaited |
| Lost webhook commits | Needs the kind `archive-gap`, a commit that the restored log lacks, and a waived decision. It too tests the kind and not the restore, so only that exception could apply it without a gap |
| `check_feed` | Stricter: it compares with the listed status, which includes the `unknown` of a removed device's effect, in place of the stored record. No case is newly skipped. As before, it compares statuses only before the first restore |
| The end-to-end `disk_syncs` counts | Right: each commit has one more sync, so 2 becomes 3 and 3 + 2 becomes 4 + 3. They are exact, and agree with `docs/integrity.md`. The test is newer than 0.3.0 |
