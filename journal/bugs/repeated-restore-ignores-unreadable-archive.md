# A repeated restore from a stopped archive ignored an unreadable later one

- **Found by:** a model tester of backups.
- **How it showed:** A restore from a stopped archive failed, and the original cluster continued by `move-archive`. While the new archive
  was unmounted, the repeated restore listed no gap, and lacked a confirmed write.
- **Cause:** Every repeated restore had [the exemption of a second location](repeated-restore-stops-own-archive.md).
- **Fix:** It applies only if the location had no archive before that restore.
- **Test:** `unreadable_archive_is_a_gap_in_a_repeated_restore_from_a_stopped_one` failed without the fix.
- **Cost:** If a second location was once the archive, a repeated restore from there needs `--allow-gaps` while the archive is unreadable.
