# A guard write whose sync failed counted as written

- **Found by:** a model tester of the fixes, as a lead. The test reproduced it.
- **Symptom:** the transfer was uploaded although the guard was not durable.
- **Cause:** the next load read the state from the page cache.
- **Fix:** a load after such a failure writes the guard again.
- **Test:** `debit_whose_guard_was_written_but_not_synced_is_not_uploaded` failed without the fix.
- **Cost:** none.
