# A removed device still moved money through a relay

**Found by.** Models that reviewed the earlier fixes of removed devices' reports. The tests reproduced all three cases.

**Symptom.** A relayed `failed` or overcharge of a removed device's own executor applied. An allowed report that followed a
removed device's kept that one's charge and result. After two cloud restores, a removed device's report stayed if no upload had
the version that it replaced.

**Cause.** The authority recognized only a report's hash, and its recheck after a restore needed the replaced value.

**Fix.** `contract/untrusted.rs` tracks the outcome, the charge and the result separately through later versions. The recheck
infers the previous record as an upload does. A plain `succeeded` or `unknown` of the executor still applies.

**Test.** The last three tests of `restore_rules::reports::removed_devices` failed without the fix.

**Cost.** An executor's `failed`, `not_run` or `charged` that preceded the removal and arrives after it becomes `unknown`, which
an owner can report. A later report that has writes and repeats the removed device's charge loses that charge.
