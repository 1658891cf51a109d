# A short outage of the disk disabled a daemon until its restart

- **Found by:** a model tester of the core, in 8 of 53 daemons under read errors.
- **How it showed:** After the outage every call failed with "no such table: state". Once, after `EMFILE`, the store stayed read-only.
- **Cause:** A checkpoint's failed read counted as damage without a confirmation. The rebuild closes the connection first, and if both it
  and the one next open failed, nothing opened the files again. SQLite also repeats any failed open as read-only.
- **Fix:** A failed read is left to the scan, which confirms it. Each transaction, verification and repair opens closed files again, with
  the checks of a start, and no other connection opens before that. The VFS refuses a read-only file.
- **Test:** `a_store_that_a_failed_rebuild_left_closed_opens_again` and `a_database_is_never_opened_as_read_only`, both seen failing.
  The tester's script passes.
- **Cost:** None.
