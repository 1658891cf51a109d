# A new device's report erased an owner's confirmed rule

**Found by.** A model tester of the fix for [restore-bypasses-writers](restore-bypasses-writers.md), on real processes.

**Symptom.** A restore lost an owner's rules and a `writers` policy. A new device caught up from a member who had
replaced the rules offline, and reported before the owner. The owner's values were gone on every replica.

**Cause.** The peer had withheld the replaced values, so the restored log knew only their versions. The owner did not
upload its copies, and the recheck searched only the log.

**Fix.** During a hold, a store that has cloud writes which the log lacks uploads all its lost writes, and the recheck
copies values from those batches too. A first attempt only searched the batches, and failed, because a store omits what
the log has. The recheck also brings back a value that a forbidden write replaced through a write that no upload has,
which two restores can cause.

**Test.** `replaced_value_that_the_log_lacks_returns_from_the_report` and
`replaced_value_returns_although_a_second_restore_has_lost_the_write_that_names_it`, which failed without the fix.

**Cost.** Such a store uploads writes that another store has already reported. A recheck that finds a forbidden write
reads the upload once more.
