# A leaf refused a put with its own token

**Found by** a model tester of sync.

**Symptom.** After about 512 other processes had written, the error said that the leaf lacked writes.

**Cause.** The leaf had dropped the actor of the superseded version.

**Fix.** A leaf accepts a key's token whose cursor is in its log. The write names only the versions that the leaf has.

**Siblings.** Remembered reads.

**Test.** `leaf_accepts_its_own_token_after_it_has_dropped_the_actor_of_that_version`.
