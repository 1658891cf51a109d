# A removed device's report applied through another device's version of the record

**Found by.** The model that fixed [reupload-applies-removed-report](reupload-applies-removed-report.md), in its review. The test
reproduced it, with and without a restore.

**Symptom.** A removed owner gave a peer its `failed` report and a write that contested the same booking. The peer marked its
booking as `contested`, and the cloud refunded it.

**Cause.** That mark rewrites the record, report included, and the authority reverted only the versions of removed devices.

**Fix.** A version that supersedes such a report and has its hash is reverted too, and keeps `contested`. A system item lists the
reverted versions, because the copy may be uploaded after the revert.

**Test.** `report_is_not_applied_through_a_record_that_its_relay_has_marked_as_contested`, which failed without the fix.

**Cost.** One item for each action with a reverted report. In a household with a removed device, one more lookup for each uploaded
rewrite of a record.
