# A concurrent put that was deleted again did not contest the read of an absent key

**Found by** a model tester of the core, with separate processes.

**Symptom.** The submitter downloaded a compacted log, as in a repair. That had only the delete, and `contested` stayed false.

**Cause.** A write that supersedes an omitted version stands for that version, but a delete does not change the read of an absent key.

**Fix.** Such a delete counts as a put.

**Test.** `deleted_put_that_a_repair_does_not_download_contests_the_read_of_an_absent_key` failed without the fix.

**Cost.** It also contests if the omitted put had seen the commit, as docs/contracts.md says of a write that the device cannot examine.

**Not changed.** In `repair-between-restores-contests-seen-commit`, a device that had seen a commit deletes and puts a key under its reads. The submitter
then repairs its store, and sets `contested` before the second restore. That fits the same rule, since a repair's download omits the delete.
