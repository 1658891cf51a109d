# `--keep` never deleted the archive at a former location

- **Found by:** a model tester of backups.
- **How it showed:** A deleted household's values stayed in its segments for good.
- **Cause:** No kept manifest had a session, so each registration counted as that of a session which is starting.
- **Fix:** A stopped archive is unused once only later backups without a session are kept.
- **Test:** `prune_deletes_the_archive_that_has_left_a_second_location`.
- **Cost:** One more listing for each prune.
