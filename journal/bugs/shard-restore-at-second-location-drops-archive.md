# A shard restore from a second location dropped the archive

- **Found by:** a model tester of backups.
- **How it showed:** The survivor had missed a `move-archive`. The cluster went on without an archive and without its archived
  settings. A later restore from that archive reported no gap, and lacked confirmed writes.
- **Cause:** The restore looked for a missed archive only at `--location`.
- **Fix:** It also searches the recorded archive, successors and the backup's list of locations, and continues the running archive
  with its settings. A recorded one that is unreadable gets a stop mark when it is back.
- **Test:** `shard_restore_from_a_second_location_continues_or_stops_the_archive_that_the_survivor_missed` failed with the
  previous program.
- **Cost:** Each silent location adds 5 s to a shard's restore from a second location.
