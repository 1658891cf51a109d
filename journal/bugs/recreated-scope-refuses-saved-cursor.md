# A saved cursor got 400 after its scope was created again

**Found by** a model tester of field reports.

**Symptom.** The error named no cause.

**Cause.** The cursor has the earlier scope's prefix.

**Fix.** A cursor of a deleted scope gets `reset`.

**Siblings.** The daemon and the cloud share the code.

**Test.** `only_the_feeds_of_an_erased_prefix_or_a_recreated_scope_are_reset`.
