# A shard restore undid archived settings

- **Found by:** a model tester of backups.
- **How it showed:** The survivor had missed `revoke-escrow` and `pause-outbox`, and both were off after the restore.
- **Cause:** Only a cluster restore read the archived settings.
- **Fix:** Before a restored shard serves, the cluster takes the later directive, and a pause from either side. An
  offset keeps the versions of later settings above the stored one.
- **Test:** `shard_restore_keeps_the_archived_settings_that_the_survivor_missed` in the `server` tests failed before the
  fix. The script passes.
- **Cost:** A pause has no time, so a `resume-outbox` that either side missed must be repeated.
