# An export returned the state of a deletion that had been undone

- **Found by:** a model tester of the backup fixes.
- **How it showed:** The household was restored and written while the archive was stopped. The export had the state at
  the deletion, and exited 0.
- **Cause:** An archived deletion counted as the end of the log for all later times.
- **Fix:** It does so only if the session lasted until the time, or was never stopped and the household is still
  deleted.
- **Test:** `an_export_fails_for_a_household_that_returned_while_the_archive_was_stopped` failed before the fix. The
  script passes.
