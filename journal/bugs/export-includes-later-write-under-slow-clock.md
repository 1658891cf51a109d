# An export included a later write that was made while cluster time lacked a downtime

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After a stop of all nodes one clock was slow. The export for an hour before an overwrite had the new value.
- **Cause:** Commits, segments and manifests were dated with the lagging cluster time.
- **Fix:** They are dated as unknown while the time may be behind. An export uses such a segment only if a later one of the
  shard precedes its time, and never starts from such a manifest.
- **Test:** `export_omits_the_writes_and_backups_that_were_made_while_cluster_time_lacked_a_downtime` failed with the previous
  binary. The tester's script passes.
- **Cost:** An export of such a household fails for the times between the shard's last dated segment or backup and its next.
