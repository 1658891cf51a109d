# A failed sync of `store.lock` made an intact store damaged

- **Found by:** a model tester of the clients.
- **Symptom:** after a put that failed with ENOSPC at that sync, the store showed nothing until it reached the cloud.
- **Cause:** the file kept the failed commit's record because its rewrite failed too, and the close deleted the WAL.
- **Fix:** the close tries the rewrite again, and otherwise empties or removes the file. The next open uses `store.commit`. Keeping the WAL would have saved the failed put.
- **Test:** `a_lock_file_that_names_a_failed_commit_does_not_outlive_the_close` failed without the fix.
- **Cost:** none.
