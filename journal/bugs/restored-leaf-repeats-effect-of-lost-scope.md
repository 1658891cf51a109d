# A restored leaf repeated the effect of a lost shared scope

**Found by** a model tester of repairs.

**Symptom.** A cloud restore lost a shared scope, and the leaf's store was restored too. Its retry in the recreated scope ran again.

**Cause.** A stored request id starts with its scope's id, which only the store's index still had.

**Fix.** A device logs the id of each shared scope in which it submits, once, and a lookup tries those that have no record any more. The guard has
a request tag for each commit in any named scope, the gate's included. Before, only a private scope's local commit had one.

**Siblings.** A store that is restored before its report, where only the guard has the commit, in shared and private scopes. A store without its
guard. The lookup also skipped the unindexed forms whenever the new submission had just been indexed. A scope that only 0.4.0 has used has no such item.

**Rejected.** A tag in the log for each action of a shared scope: 100 bytes that are never summarized, and no overtaking on slow links.

**Test.** `request_id_stays_taken_after_a_restore_has_lost_its_scope`, `request_tags_take_no_room_from_commits`.

**Cost.** One item for each device and shared scope, and 12 bytes of the guard for each commit in a named scope. Tags no longer count among the
last 500 decisions. The further lookups were not timed.
