# The arrival of a lost commit's record hid its report

**Found by.** A model tester of the core.

**Symptom.** After a `succeeded` report on a lost commit, a hub delivered the record. Every replica showed `unknown`, and accepted
a `failed` report.

**Cause.** Only the submitter's next sync with the cloud merged the report into the record.

**Fix.** Every read of a committed record merges the report, and the authority stores the result when it has both.

**Test.** `report_on_a_lost_commit_stands_when_another_device_delivers_the_record` failed without the fix. The script passes.

**Cost.** On a device, one more lookup for each read of a committed record.
