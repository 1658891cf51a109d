# A restore ignored an unreadable archive that followed a dismissal

- **Found by:** a model tester of backups. It was a regression.
- **How it showed:** A cluster dismissed a restore from its second location by `move-archive` to a third, and was lost. While that was
  unmounted, a restore from the second location listed no gap, and lacked a confirmed write.
- **Cause:** The first archive kept the dismissed record, so its successor did not count as possibly later.
- **Fix:** A record settles only the comparison with the location that has it.
- **Test:** `unreadable_archive_after_a_dismissed_restore_is_a_gap` failed without the fix.
- **Cost:** An unreadable successor can also be a gap if the move preceded the restore.
