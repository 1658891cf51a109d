# An added shard sent webhooks that no archive had

- **Found by:** a model tester of backups.
- **How it showed:** Shards that were added during an outage of the location sent their webhooks.
- **Cause:** A shard without a session counted as one of a cluster without an archive.
- **Fix:** Once the archive's first backup is complete, such a shard has archived nothing until its own.
- **Test:** `shard_without_its_first_backup_sends_no_webhook` in the `server` tests failed before the fix. The script
  passes.
- **Cost:** The devices of a shard that the first backup missed wait for its upload, because none of them is active yet.
