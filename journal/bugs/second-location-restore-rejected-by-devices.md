# Devices rejected a restore from a location that had missed two generations

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The restore exited 0, and every sync failed because the cluster seemed to have been replaced.
- **Cause:** Generations were counted for each location.
- **Fix:** A generation also exceeds the cluster's time in milliseconds.
- **Test:** `a_restore_from_a_second_location_follows_the_generations_of_the_first` in the tests of `homestate-backup`
  failed before the fix. The script passes.
- **Cost:** Five more bytes wherever a generation is encoded.
