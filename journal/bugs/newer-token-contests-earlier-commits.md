# A newer replica's token contested every earlier commit

**Found by** a model tester with a record checker.

**Symptom.** Commits that both the reader and the submitter had seen got the cause `write`.

**Cause.** A cursor ahead of the device's log was taken for a lost one.

**Fix.** In the device's last epoch such a read has seen the whole log. The gate gives an action's write the position of its read.

**Siblings.** A plain put. If the token is of a later epoch, the device cannot tell it from a lost one, and the cause is `unverifiable`. A plain put still contests a commit that its reader had and its device lacked.

**Test.** `read_of_a_newer_replica_contests_no_commit_that_it_has_seen`, `put_with_the_token_of_a_newer_replica_is_no_proven_contest_of_a_commit_that_both_have_seen`.
