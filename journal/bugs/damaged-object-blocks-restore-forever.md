# One damaged object blocked a restore for good

- **Found by:** a model tester of backups.
- **How it showed:** With one flipped bit in a data object, no option finished the shard, and the cluster refused
  backups and new households.
- **Cause:** `--allow-gaps` covered only segments.
- **Fix:** It covers data objects, manifests, summaries and settings. A damaged household is skipped and listed, and
  `--household --backup` can restore it from an older backup. A household is verified before it replaces a survivor's
  copy, which a failed restore used to discard.
- **Test:** `allow_gaps_skips_a_damaged_household_and_an_older_backup_then_restores_it` and
  `a_damaged_backup_does_not_replace_the_copy_of_a_surviving_replica` in the tests of `homestate-backup` failed before
  the fix. The script passes.
- **Cost:** With `--allow-gaps`, and for a survivor that is behind, a household's objects are read twice.
