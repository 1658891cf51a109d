# A page that failed with EIO was never repaired

**Found by** a model tester of field conditions.

**Symptom.** Reads said that a sync repairs the store, and three syncs exited 0 and repaired nothing. `verify` printed only the error.

**Cause.** The VFS did not count the error as damage, and `verify` and the salvage stopped at it.

**Fix.** The VFS sets the damage flag. `verify` and the salvage try a read three times, and then take the range for zeros.

**Test.** `a_page_that_cannot_be_read_is_damaged` fails without the second part. `a_sync_repairs_an_unreadable_page_and_uploads_the_unsent_write` covers the flag.
