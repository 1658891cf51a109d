# A shard that was stalled during `--new-lineage` kept its pending webhooks (K44)

- **Found by:** a model developer of the archive, by reading.
- **Symptom:** They could repeat after a waiver of another cluster.
- **Cause:** The command skipped the shard, and only an archive session made its next leader end them.
- **Fix:** The command records the stalled shards in the map. Such a shard sends no webhook until its leader has ended the pending ones.
- **Siblings:** `stop-archive`, `move-archive` and shard restores.
- **Test:** `shard_that_a_waiver_has_missed_ends_its_pending_webhooks_as_unknown`.
