# A retry confirmed a commit whose record was not synced

- **Found by:** a model tester of the core, with simulated power losses.
- **How it showed:** A daemon was killed between the write and the sync of `store.lock`. After its restart the retry of that put got 200, and
  a power loss then removed the put without a report. An unsynced end of a checkpoint could also make the next WAL count as damaged.
- **Cause:** An open took the record for durable, although it could be only in the page cache. The retry committed nothing, so nothing synced it.
- **Fix:** An open syncs the lock file before it acts on the record. If that fails, reads work, and each write transaction first
  writes and syncs the record again, also one that changes nothing.
- **Test:** `a_write_without_changes_fails_until_the_loaded_record_is_synced`, seen failing. The tester's script passes.
- **Cost:** One sync of a usually clean file for each open.
