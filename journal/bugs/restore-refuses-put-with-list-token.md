# After a restore a put with an earlier list's token was refused for good

**Found by** a model tester with a record checker.

**Symptom.** The error said that the replica lacked writes.

**Cause.** Only the gate translated a lost cursor.

**Fix.** `ReadToken` translates it for every write.

**Siblings.** Remembered listings, and the last page of a list.

**Test.** `put_with_a_listing_of_a_lost_log_supersedes_what_that_returned`.
