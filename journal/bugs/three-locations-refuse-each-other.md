# Each of three locations was an outdated copy of another

- **Found by:** a model tester of backups.
- **How it showed:** A cluster was restored from its second location, took over a third with `restore`, and moved the archive back.
  With an old cluster directory, only `--allow-gaps` then restored it.
- **Cause:** The second restore overwrote the former archive's record with the third location.
- **Fix:** A record that names the cluster's own archive stays, because that archive names the next.
- **Test:** `restore_of_a_third_location_keeps_the_record_of_the_second` failed with the previous program. The tester's script passes.
- **Cost:** None.
