# A shard restore forgot a second location and a dismissal

- **Found by:** a model tester of backups.
- **How it showed:** The survivor had missed the first backup there. A restore from there was not refused, and both clusters sent
  a webhook. One that had missed the dismissal of a replacement was fenced again.
- **Cause:** Only the cluster map had these records.
- **Fix:** The stored cluster state has them, and a shard restore recovers them. The first backup to a second location waits until
  the archive has the list.
- **Test:** `survivor_answers_at_a_second_location_whose_backup_it_missed` and
  `survivor_that_missed_a_dismissal_is_not_fenced_again` failed with the previous program.
- **Cost:** That backup takes up to 5 s longer in an outage of the archive. No format version changes.
