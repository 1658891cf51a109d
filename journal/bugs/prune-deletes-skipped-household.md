# A prune deleted the last copy of a household that a restore had skipped

- **Found by:** a model tester of the cluster and backup fixes.
- **How it showed:** The next `backup --keep` exited 0 and deleted the older, intact backup. A second restore did not list
  the household either.
- **Cause:** The prune looked only for placeholders, and a skipped household has none.
- **Fix:** While a shard's newest manifest lists such a household, `backup --keep` deletes nothing, lists it and exits 1.
  Summaries stay too, because `--backup` needs them. Every later restore lists it.
- **Test:** `prune_keeps_the_last_backup_of_a_household_that_a_restore_skipped` and
  `creation_does_not_replace_a_skipped_household`.
- **Cost:** Two more reads of each shard's newest manifest. The location grows until the household is restored or deleted.
