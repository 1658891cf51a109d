# `fresh_from` did not await the other store of the submitter's own device

**Found by:** a model tester of the core. fd4c218 has it too.

**Symptom:** A booking committed without a rule that a coexisting copy of the submitter's store had saved.

**Cause:** The gate never awaited the submitter's device.

**Fix:** It awaits that device if it has several active stores, also after a change of the policy.

**Test:** `other_store_of_the_submitter_is_awaited`. It failed before the fix.

**Cost:** Such an action is held until the other store synchronizes.
