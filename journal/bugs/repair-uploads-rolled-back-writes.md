# A repair uploaded a rolled-back transaction

**Found by** a model tester of device stores.

**Symptom.** After a rejected import, a put, a kill and one flipped bit in the state's last frame, the repair uploaded most
lines of the import over confirmed values.

**Cause.** With the state damaged, the salvage assumed that the last commit's end was lost, and read the frames behind it.
They were the pages that the import had spilled.

**Fix.** The salvage reads only the [confirmed frames](failed-commits-replace-saved-write.md).

**Test.** `a_repair_uploads_no_line_of_a_rejected_import`, with and without the lock file. It failed before the fix.
