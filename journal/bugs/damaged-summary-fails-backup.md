# A kept backup's damaged summary failed every `backup --keep`

- **Found by:** a model tester of the operator's tools.
- **How it showed:** `backup --full --keep 50` completed and exited 1.
- **Cause:** The prune failed on a summary that it could not read.
- **Fix:** It logs a warning and deletes nothing while that backup is kept.
- **Test:** `damaged_summary_of_a_kept_backup_fails_no_backup_and_suspends_pruning`.
- **Cost:** None.
