# An archive that was unreachable during a restore passed for the later location

- **Found by:** a model tester of backups. The docs stated half of it as a limit.
- **How it showed:** After the next loss of the cluster, an old cluster directory refused the second location as an outdated copy of
  that archive. The advised restore from there listed no gap, and lacked confirmed writes.
- **Cause:** Only a record at the archive told a restore from a drill.
- **Fix:** The second location stores `continued-clusters/<cluster>`. It is then compared with that cluster's archive by its
  households, and a restore from the archive looks for that object at the locations in its settings. The restored cluster also
  retries the archive's record until it is written.
- **Tests:** `archive_without_the_record_outdates_the_second_location_only_by_its_changes` and
  `restore_is_recorded_at_an_archive_that_returns` failed with the previous program. The tester's script passes.
- **Cost:** That object and the map record `unmarked_restore/<location>`, which fd4c218 ignores. A location that never returns is asked
  every 2 s. One that hangs delays a restore by 3 s.
- **Limits:** If the archive never returned, and the second location is unreachable now, the archive is an [old copy](../archive-register.md).
