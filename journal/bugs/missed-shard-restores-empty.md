# A shard without a manifest was restored empty

- **Found by:** a model tester of open leads.
- **How it showed:** A shard was stalled during a location's only backup. The restore returned 29 of 32 households and
  exited 0.
- **Cause:** `read_base` returned an empty manifest when it found none.
- **Fix:** That is an error that names the shard. With `--allow-gaps` the restore finishes and lists it. The command
  runs the other shards before it fails.
- **Test:** `a_shard_without_a_manifest_fails_the_verification` in the tests of `homestate-backup` failed before the
  fix. The script passes. `restore_names_a_shard_without_a_backup_and_allow_gaps_lists_it` covers the command.
