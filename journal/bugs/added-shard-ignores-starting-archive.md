# A shard that was added after an interrupted first backup did not await the archive

- **Found by:** a model tester of backups.
- **How it showed:** During an outage of the location, it sent a webhook that no archive had.
- **Cause:** Only a complete backup ended the phase `Starting`, in which a shard without an archive does not wait.
- **Fix:** `add-shards` ends that phase first.
- **Test:** `added_shard_awaits_the_archive_of_an_interrupted_first_backup`.
- **Cost:** After `add-shards` during a first backup, each shard waits for its own upload.
