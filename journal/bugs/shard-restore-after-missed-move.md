# A shard that `move-archive` missed was recreated empty

- **Found by:** a model tester of open leads.
- **How it showed:** `restore --stalled-shards` exited 0, and a household that the old location had in full gave 404.
- **Cause:** As in [missed-shard-restores-empty](missed-shard-restores-empty.md).
- **Fix:** The same error. It precedes the claim of a generation, so the command can be repeated with the old location.
- **Test:** `a_shard_without_a_manifest_fails_the_verification` in the tests of `homestate-backup` failed before the
  fix. The script passes.
- **Cost:** A shard that has a surviving replica and no backup at the location needs `--allow-gaps`.
