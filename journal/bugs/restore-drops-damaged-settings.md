# A restore ignored damaged settings

- **Found by:** a model tester of backups.
- **How it showed:** `verify-backup` passed, and the restore undid `revoke-escrow` and `pause-outbox`.
- **Cause:** It fell back to the summary's older settings.
- **Fix:** A damaged or missing settings object is a gap, for both commands.
- **Test:** `damaged_or_lost_settings_are_a_gap` in the `server` tests failed before the fix. The script passes.
