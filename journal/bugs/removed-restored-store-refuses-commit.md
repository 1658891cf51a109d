# A restored store of a removed device refused an action that the gate had committed

**Found by:** a model tester of the core. fd4c218 has it too.

**Symptom:** A resubmission returned `refused`, although the effect had run.

**Cause:** A restored store holds such a resubmission to fetch the gate's record, and on that path a local refusal came first.

**Fix:** No local refusal, of any cause, replaces a commit that the guard lists.

**Test:** `resubmission_on_a_removed_device_is_not_refused`. It failed before the fix.

**Cost:** None.
