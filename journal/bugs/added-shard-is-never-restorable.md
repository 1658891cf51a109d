# An added shard counted as archived without a manifest

- **Found by:** a model tester of backups.
- **How it showed:** After the location was full for 3 s during `add-shards`, a restore returned 3 of 12 households. It
  and `verify-backup` exited 0.
- **Cause:** A backup committed `StartArchive` before it wrote the manifest. After a failure in between, segments
  counted as archived, nothing retried, and a restore read the missing manifest as an empty shard.
- **Fix:** `StartArchive` carries an empty set, and such a session archives nothing. A second, incremental upload
  follows, then the manifest, then a `RecordProgress` that establishes the session. The supervisor repeats the backup
  until then. Starting the session before the first upload was rejected, because every device would wait for that
  upload.
- **Test:** `nothing_counts_as_archived_before_the_first_manifest` in the tests of `homestate-backup` failed before the
  fix. The script passes. `added_shard_repeats_its_first_backup_until_the_manifest_is_written` covers the retry.
- **Cost:** One more Raft entry for each session. No format changes.
