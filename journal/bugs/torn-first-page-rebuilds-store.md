# A torn first page made a store unusable offline

- **Found by:** a model tester of the core, with simulated power losses that keep some unsynced sectors.
- **How it showed:** After a power loss during a checkpoint, the open rebuilt the store, which then showed nothing until a sync.
- **Cause:** The open checks the first page of the database file before it reads the WAL, which had that page intact.
- **Fix:** If the confirmed WAL is intact and has the page, the open writes it to the database, as the checkpoint would have.
- **Test:** `a_torn_first_page_is_taken_from_the_wal`, seen failing. The tester's script passes.
- **Cost:** None.
