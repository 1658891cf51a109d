# Offline, 64 outcomes made later `writes_on_success` conflict

**Found by** a model tester of the fixes of the gate.

**Symptom.** After 64 local actions had failed offline, the success writes of two successive actions to one key were in conflict.

**Cause.** Only the authority deleted the [index entries](reported-failures-keep-success-writes.md) of settled actions. Offline, they filled the window of 64.

**Fix.** The submitter deletes them with any outcome but `unknown` that it records.

**Siblings.** Successes and a handler's outcomes take the same path. 64 pending actions in one bucket still fill the window.

**Test.** `successive_success_writes_do_not_conflict_after_many_outcomes_of_an_offline_device` failed without the fix.

**Cost.** The device uploads the deletes that the authority used to write. Not timed.
