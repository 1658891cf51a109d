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

**Regression.** The first version also flagged a single store's commits for the success write of its own action that had waited a week (simulator seeds
5500000148 and 5500000179). A device's writes now count against its own commits only if it has had copies:
`write_of_an_action_that_waits_for_weeks_contests_no_commit_of_its_own_store`.

**A commit that arrives late.** A store without its guard searched for its unwatched commits for 7 days, and missed one that a peer uploaded later. The search
now also awaits every other device, as a watch does. `store_without_its_guard_watches_a_commit_that_a_peer_uploads_after_a_week` failed without that.

**Cost.** Once a household has recorded positions, a round scans its uploads' headers and reads one item for each device. A round with a late write reads
every action record. Neither was timed.

**Not covered.** Commits that have become summaries, whose reads no replica has, and a household whose only device has never been asked for its position.
