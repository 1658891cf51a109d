# After a restore one held action contested every earlier commit

**Found by** a model tester with a record checker.

**Symptom.** Five commits that its author had read got the cause `write`.

**Cause.** A lost cursor gave the read position 0, which also means that the author had seen nothing.

**Fix.** `find_read_position` returns the fork of a lost log that a store has described. Otherwise the write has `UNKNOWN_READ_POSITION`, whose contests are `unverifiable`.

**Siblings.** Tokens, reports, success writes, and the watches of the cloud service.

**Test.** `read_of_a_lost_log_contests_no_commit_before_the_fork`.
