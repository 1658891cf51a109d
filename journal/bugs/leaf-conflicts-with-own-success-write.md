# A leaf's caller conflicted with its own `writes_on_success`

**Found by** a model tester of [the new basis](../write-basis.md).

**Symptom.** After a webhook or another device's report, the caller's put left a conflict, or got 409.

**Cause.** A leaf does not receive the receipt that names those versions.

**Fix.** A leaf stores the hash of each such value. A version of its device with that value is the caller's own.

**Siblings.** Commands, sessions, named callers and handles.

**Test.** `put_on_a_leaf_supersedes_only_its_callers_success_write_that_the_cloud_has_applied`. The tester's script failed before the fix.
