# A relay lost an owner's value that a model's forbidden write replaced

**Found by** a model tester of the fixes.

**Symptom.** The rule was absent and unflagged on every replica.

**Cause.** A catch-up withheld a pending put that its own device superseded, whatever the rights. An upload's elision had the
same assumption.

**Fix.** Both keep the value unless the later write has the device's rights, or the same as the put.

**Test.** `merged_transactions_keep_each_writes_rights_and_the_value_that_the_model_replaced` failed before the fix.

**Cost.** A value that a model replaces before it was sent still reaches new peers and the cloud.
