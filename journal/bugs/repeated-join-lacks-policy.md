# A repeated `join` left the device without the policy

**Found by** a model tester of the clients.

**Symptom.** A `join` was killed or filled its disk, and its repetition succeeded. Until the first sync a member could save forbidden writes.

**Cause.** The policy was stored in a later transaction than the store's first. So was the list of revoked nodes.

**Fix.** The transaction that creates the store has both.

**Test.** `join_that_is_repeated_after_its_first_commit_has_the_policy` failed before the fix.

**Cost.** None.
