# After a subscription a peer refused a leaf as a new device

**Found by** a model tester of sync and scopes.

**Symptom.** No write passed in either direction until the cloud was reachable.

**Cause.** A reload starts at position 0.

**Fix.** The refusal goes by the leaf's cursor.

**Siblings.** The reload still omits superseded writes of the log.

**Test.** `a_subscription_does_not_make_a_leaf_a_new_device`.
