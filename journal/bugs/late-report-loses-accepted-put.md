# A report after an override did not return a put under a forbidden delete

**Found by** a model developer, as the remainder of [an earlier fix](removed-device-erases-accepted-write.md). It was reproduced in the action tests.

**Symptom.** A confirmed put was absent everywhere, without a conflict.

**Cause.** The recheck against the rules after the fork ran only during the hold, while the log keeps superseded writes.

**Fix.** It also runs for a late report, and takes the value from the upload. It then uses only the live policies, and any put that is live
and positioned on the reporting store and that a forbidden write names.

**Test.** `report_after_an_override_returns_an_accepted_put_that_arrived_with_its_forbidden_delete` failed without the fix. The next two bound it.

**Cost.** If the log has a rule after the fork, a late report uploads all its lost writes, and the authority scans the log up to three more times.
[What compaction removes](../limits/restore-hold.md) stays waived.
