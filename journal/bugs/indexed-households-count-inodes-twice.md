# Indexed households were charged their index's inodes again

- **Found by:** a model tester of the fix of `exhausted-inodes-stop-cluster.md`.
- **Symptom:** Creations were refused far above the reserve of inodes.
- **Cause:** Three inodes were set aside for every household's index, also for one that existed.
- **Fix:** Each shard counts its indexed households where it already sums their bytes: at a checkpoint, a start and an installation.
- **Siblings:** A household whose files were discarded has no index. One that was deleted counts until the checkpoint that frees its inodes.
- **Test:** `inodes_are_committed_to_an_index_only_until_it_exists`.
