# A relay made the cloud check an owner's writes with a model's rights

**Found by** a model tester of the fixes.

**Symptom.** After a new device had relayed an unsent `remember`, the owner's later grant and rule were in conflict.

**Cause.** The fix of `mcp-outdated-policy-writes-as-owner.md` ended a declaration with its transaction, and a relay merges
transactions.

**Fix.** A declaration names the number of writes of its actor that it covers (`DelegationScope`).

**Test.** `merged_transactions_keep_each_writes_rights_and_the_value_that_the_model_replaced` failed before the fix.
