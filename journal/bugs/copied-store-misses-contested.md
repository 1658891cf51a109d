# A copied store's late write set no `contested` (K13, K142)

**Found by** a model tester of backups.

**Symptom.** One of a device's two stores was offline for 9 days with a rule. The commit that had read the rules stayed uncontested after its upload.

**Cause.** A watch ends after 7 days once each device has recorded a later position, and either store records it.

**Fix.** A write whose read position precedes the position that its own device has recorded can have outlasted a watch. The authority compares such
writes with the reads in the records of all commits that are over 7 days old (`watch/late_writes.rs`). Marks beyond a round's room continue in the next.

**Rejected.** Keeping watches while a replaced store is silent misses a copy that has never synchronized, and burdens every household that has moved a store.

**Siblings.** The copy or the original may be late, and the commit gated, local, the service's or the same device's. The cause is `write` only for another
device's gated commit: the authority does not know who has seen a local one through a peer.

**Test.** `late_write_of_a_copied_store_contests_a_commit_whose_watch_has_ended` failed without the fix.
`late_write_contests_many_commits_in_small_rounds_and_one_whose_audit_omits_the_read` was run only with it.

**Cost.** Once a household has recorded positions, a round scans its uploads' headers and reads one item for each device. A round with a late write reads
every action record. Neither was timed.

**Not covered.** Commits that have become summaries, and a household whose only device has never been asked for its position.
