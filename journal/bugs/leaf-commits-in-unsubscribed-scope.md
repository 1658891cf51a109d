# A leaf committed an action in a scope that it did not store

**Found by** a model tester of earlier fixes.

**Symptom.** The effect ran, although each read or write in the scope is an error.

**Cause.** Only the keys of the writes were checked.

**Fix.** A new action's scope is checked too.

**Test.** `leaf_submits_no_action_in_an_unsubscribed_scope_and_exports_all_unsent_writes_after_its_removal`.
