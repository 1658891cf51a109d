# A resent erase ran twice after a restore

**Found by** a model tester of the core.

**Symptom.** A leaf repeated its request after a report had returned the erasure and a later confirmed put. The put was erased.

**Cause.** Only a private item of the authority marked the request as done, and no report returns that.

**Fix.** The erasure's record does, if it has an extent. A merge applies a reported record by its extent, so the job need not run again.

**Siblings.** A damaged store's report. A scope's deletion names the scope's id, so its repetition removes no later scope. `member remove` had
[the same bug](resent-member-removal-runs-twice.md).

**Test.** `request_that_is_repeated_after_a_report_of_its_erasure_removes_no_later_put`.
