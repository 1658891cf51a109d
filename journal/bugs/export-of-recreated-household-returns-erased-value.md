# An export returned erased values beside another log of the household

- **Found by:** a model tester of the fixes of restores.
- **Symptom:** After a new creation with the same id, the export had an erased key.
- **Cause:** If the cluster had the household, only its log's erasures applied.
- **Fix:** An export from any location but the running archive applies that location's erasures too. It fails unless a location shows the end of the exported log, or the cluster's log continues it.
- **Siblings:** A restore from an earlier copy, and deleted scopes.
- **Test:** `export_applies_the_erasures_of_its_own_log_beside_a_namesake_or_fails`.
- **Cost:** Such an export replays the household once more for each location.
