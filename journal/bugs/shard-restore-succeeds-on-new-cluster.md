# A shard restore succeeded on a cluster that had formed from empty disks

- **Found by:** a model tester of backups.
- **How it showed:** The emptied initial nodes started before the survivor. `restore --stalled-shards --location` exited 0,
  and every household was missing.
- **Cause:** No shard was stalled, so no step opened the location.
- **Fix:** The command checks the owner of a named location even then. Without one, it compares the cluster map with the
  directory's record of the archive.
- **Test:** `shard_restore_fails_on_a_cluster_that_formed_from_empty_disks`.
- **Cost:** A new cluster on a used directory needs `--allow-gaps` for a shard restore, until its first backup.
