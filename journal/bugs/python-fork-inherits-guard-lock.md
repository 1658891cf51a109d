# A forked child kept the rollback guard's lock

**Found by** a model tester of clients.

**Symptom.** The parent's actions and syncs hung until the child exited.

**Cause.** The lock was released only by closing a descriptor that the child shared.

**Fix.** The guard unlocks the file explicitly.

**Test.** `a_copy_of_the_descriptor_does_not_keep_the_lock` failed before the fix.
