# A household's restore blocked its shard's first upload

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After a move had missed the shard, `restore --household` never ended, and the shard's archive never
  started.
- **Cause:** The restore waited for the archive while it held the shard's lock, which the first upload needs.
- **Fix:** A wait for the archive releases the lock.
- **Test:** `household_restore_lets_the_first_upload_of_its_shard_run`.
- **Cost:** None.
