# A repair took a leader change for a cloud restore

**Found by** a model tester of the repair's fixes.

**Symptom.** A hub lost a WAL that had a new epoch. Its repair then waited for every device of the household.

**Cause.** The [search for a fork](repair-drops-writes-that-a-restore-lost.md) compared the outdated epochs through the head in the witness.

**Fix.** Without the last state, epochs show a fork only if the log names a later restore than the store knew.

**Test.** `a_new_epoch_in_a_lost_wal_is_no_cloud_restore`. It failed before the fix.
