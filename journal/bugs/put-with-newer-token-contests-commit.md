# A put with a newer replica's token contested a commit that its reader had seen

**Found by** a model developer, as a sibling of the same fault in actions.

**Symptom.** A caller read a key in the cloud after a commit, and put it on a device that had not downloaded the commit. That became `contested`,
with the cause `write`.

**Cause.** A write's `read_position` is at most its device's cursor.

**Fix.** The write's transaction also deletes a system key that names the token's cursor, with its epoch (`token/newer_reads.rs`). The devices and the
authority take that position for the named writes, as far as their log has it. I did not raise `read_position` itself: it names no log, and
the device would not notice a restore that lost the token's log. The put could then hide a contest or a purged delete.

**Siblings.** Deletes, transactions, the service's commits, and a token of a later leader, which was `unverifiable`. A write keeps its own
position beyond 1,024 ranges of one call, during a repair, and in the comparison of a reupload. A token's pending commits are not declared.

**Test.** `write_with_the_token_of_a_newer_replica_contests_only_the_commits_that_its_reader_had_not_seen`.
`token_of_a_newer_replica_covers_neither_another_write_nor_a_commit_of_another_log` guards the fix.

**Cost.** One tombstone for each run of writes with such a token.
