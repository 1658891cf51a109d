# A shard restore undid a confirmed `resume-outbox`

- **Found by:** a model tester of backups.
- **How it showed:** The survivor had missed the command, and the restore paused every webhook again.
- **Cause:** A pause on either side stayed, because it had no time.
- **Fix:** The map's version at the last command is compared with that of the stored settings. A pause by fd4c218 has none,
  and needed [another fix](shard-restore-revives-old-pause.md).
- **Test:** `shard_restore_keeps_the_later_of_a_pause_and_a_resumption`.
- **Cost:** None.
