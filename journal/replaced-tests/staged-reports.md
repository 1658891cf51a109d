# Staged reports, and the checks of gaps

A second model has [checked these changes](release-review.md).

| Replaced test or check | Change |
|---|---|
| Five tests of `lost_cursor.rs` with two leaves or a damaged store | They asserted the order of the leaves' ids, or the wait for an override. `staged_reports.rs` asserts the same final values in four orders, and causal order after each session |
| `PurgeLost` | **Stricter.** It needs a purge that the restored log lacks, and a gap or the damage of a store that had that purge. It starts at that restore, and ends with a write whose store had the delete again |
| `WritesReapplied` | **Stricter.** The waiver must be of a hold up to the second application, whose log lacked the first writes. Before, any later waiver counted. Overrides stay, because the guarantees waive what only a lost store knew |
| `WriteAwaited` | **Looser.** After a gap and a waiver, a leaf may lack another device's write until its first sync after the holder's |
| The intact holder of a write | **Looser.** A leaf does not count for a write that a gap has lost |
| A token with a lost write | **Looser.** A leaf after a gap must refuse it, as a repaired store does. Before, it had to accept it |
| A surviving write of a damaged leaf | **Looser.** It need not return if the leaf unsubscribed from it after the repair |
| The search for erased bytes after a gap | **Looser.** It omits an erasure whose record the final log lacks, unless an intact full replica had that at the gap (seed 2700002316) |
| The search for erased and private bytes | It omits the compressed bytes of a frame whose content it searches |
