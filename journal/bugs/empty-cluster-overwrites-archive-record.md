# An empty cluster's backup erased the directory's record of the archive

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After a backup of the emptied cluster to a new location, a restore from an outdated copy exited 0 without a
  gap.
- **Cause:** Each backup replaced `archive.json`.
- **Fix:** A cluster's first archive keeps the recorded ones as `previous`, until a restore has finished.
- **Test:** `backups_of_a_cluster_that_formed_from_empty_disks_keep_the_record_of_the_archive` failed with the previous program.
- **Cost:** One more request in a backup to another location than the recorded one.
