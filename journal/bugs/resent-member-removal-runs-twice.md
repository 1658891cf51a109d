# A resent member removal ran twice after a restore

**Found by** a model tester of the fixes, as a sibling of [the same bug of `erase`](resent-erase-runs-twice-after-restore.md).

**Symptom.** A leaf repeated its request after a report had returned the removal and the member had enrolled again. The new device and its private scope were removed.

**Cause.** Only a private item of the authority marked the request as done, and no report returns that.

**Fix.** The removal also writes its devices under the request's id, in an item that every replica has (`removed-devices/`). The request is done if that item
exists and those devices are removed. The second condition is for a damaged store, which may report the item without the removals.

**Siblings.** The check of an approver's rights uses the same function. If a damaged report has the item and those removals, but lacks the deletion of an invite,
the end of a sign-in or the change of an audience, the repetition no longer completes it. That was not run.

**Test.** `member_removal_that_is_repeated_after_its_report_removes_no_later_device`.

**Cost.** One small item for each removal, on every replica.
