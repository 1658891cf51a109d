# One write that contested many actions could exceed a Raft entry

**Found by** a model that read `mark_contested`.

**How it showed.** The gate rewrote the record of every action that a write contested in the round of that write. With enough
large records the round exceeded a Raft entry, and failed at each retry.

**Cause.** The step had no size bound.

**Fix.** The authority stores the ids that remain in the log, and later rounds continue from them, also under a new leader
(`authority/continuation.rs`). [The other producers](forbidden-deletes-break-sync.md) have the same kind of bound.

**Test.** `new_leader_continues_to_mark_the_actions_that_one_write_contests`.

**Cost.** `contested` may appear some rounds after the write.
