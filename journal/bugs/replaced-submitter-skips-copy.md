# `fresh_from` skipped the copy in a replaced submitter's first sync

**Found by:** a model tester of the gate.

**Symptom:** A copy synchronized and saved a rule offline. The original's next contact was a booking with `fresh_from` its own member, which committed without the rule.

**Cause:** The original writes its store record after its download, which follows the request. The gate counted one store, and took it for the submitter.

**Fix:** A request does not name its holder, so the gate takes a single record for the submitter's only if the action's reads follow that store's replacement of the others. Otherwise it awaits the device.

**Test:** `replaced_store_awaits_its_copy_in_its_first_sync` failed before the fix. `only_store_answers_its_own_wait_in_the_same_sync` covers the cost.

**Cost:** On a device that has had a second holder, an action whose reads do not prove this waits for its own store's answer: one more round trip.
