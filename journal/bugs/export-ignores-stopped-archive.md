# An export answered for a time that the archive did not cover

- **Found by:** a model tester of backups.
- **How it showed:** An export at a time between `stop-archive` and the next backup had the earlier state, and exited 0.
- **Cause:** Nothing checked that the session lasted until that time.
- **Fix:** The export needs evidence: a later segment, an unchanged head, a restore from the session's end, or the
  record under `coverage/` that each node writes when its writer stops.
- **Test:** `an_export_for_a_time_without_an_archive_fails_unless_the_household_is_unchanged` in the tests of
  `homestate-backup` failed before the fix. The script passes.
- **Cost:** One new kind of object. At a location without an archive, a changed household can be exported only at a
  backup's own time, which the error names.
