# A removed leaf's export omitted relayed writes

**Found by** a model tester of sync and scopes.

**Symptom.** The export lacked a relayed write, and failed for each named scope.

**Cause.** It applied the subscription to an erased store, which has only unsent writes.

**Fix.** It does not.

**Test.** `leaf_submits_no_action_in_an_unsubscribed_scope_and_exports_all_unsent_writes_after_its_removal`.
