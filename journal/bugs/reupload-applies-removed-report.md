# After a cloud restore, a removed device's report was applied

**Found by.** The model that fixed [removed-owner-report-via-hub](removed-owner-report-via-hub.md), as a remainder.

**Symptom.** A removed owner reported an `unknown` booking as `failed` and synchronized with a peer. After a restore the
peer uploaded it, and the cloud refunded the booking. The same happened if the restore had lost the removal, and the report
arrived before it.

**Cause.** A reupload was exempt from the check, and the recheck after a reported removal examined only user writes.

**Fix.** A reupload judges a report as it judges a user write: one that the lost log accepted stays, and any other is checked
against the removals. The recheck reverts the reports that the removal's log had not accepted, to the versions that they
replaced. A held household's backup keeps those versions.

**Test.** `restore_rules::reports::removed_devices`. Two tests failed without the fix, and the third requires that a report
from before the removal stays.

**Cost.** None in format. After an override the cloud refunds at once, and a removal that is reported later does not undo that.
