# A restore moved the archive without a record at the old location

- **Found by:** a model tester of the operator's tools.
- **How it showed:** A later restore from the old location, with an older cluster directory, exited 0 without the writes since.
- **Cause:** Only a backup recorded the successor.
- **Fix:** Backups and restores replace an archive with the same code. It also adds the old location to the cluster's list, so
  that pings are answered there.
- **Test:** `location_names_the_one_to_which_a_restore_has_moved_the_archive` failed with the previous program. The script passes.
- **Cost:** None.
