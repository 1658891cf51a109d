# An export omitted a lost write that an awaited device had

- **Found by:** a model tester of backups.
- **How it showed:** During a restore hold, an export of a time after the write's commit returned the earlier value.
- **Cause:** The reports that had arrived counted as proof that the lost log had no further write.
- **Fix:** That needs every report.
- **Test:** `export_of_the_time_before_a_restore_needs_every_report`.
- **Cost:** Until then, times between a household's last archived state and the restore are refused. They stay so if the
  archive moves, or another restore begins, before the last report.
