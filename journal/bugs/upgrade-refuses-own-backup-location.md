# An upgraded cluster was refused at its own location

- **Found by:** a model tester of upgrades.
- **How it showed:** After two of the three households in the last backup of 0.1.0 were deleted, the location counted as
  another cluster's.
- **Cause:** A household that the cluster had deleted counted as foreign.
- **Fix:** It counts as its own.
- **Test:** `cluster_continues_its_backups_without_a_cluster_id_after_it_deleted_their_households` failed before the
  fix. The script passes.
