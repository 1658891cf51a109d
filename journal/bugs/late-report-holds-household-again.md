# A late report that revealed a device held the household again

**Found by.** A model's reading of the code. The test reproduced it.

**Symptom.** The operator overrode the hold after a restore from a snapshot. A store then reported an enrollment that the
snapshot lacked. The gate was held again, and the webhooks that had committed meanwhile became `unknown`.

**Cause.** Every newly revealed device became awaited.

**Fix.** After an override it counts as overridden. It still reports, and its charges are added.

**Test.** `device_that_a_late_report_reveals_is_covered_by_the_override`, which failed without the fix.

**Cost and limits.** If the hold ended without an override and an unawaited copy of a store reveals a device, the household is
still held for that device, because only the operator may waive its report.
