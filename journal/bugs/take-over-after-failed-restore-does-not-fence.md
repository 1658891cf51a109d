# A restore that changed its location did not fence the replaced cluster

- **Found by:** a model tester of backups.
- **How it showed:** After a failed restore from a copy, `--take-over` at the archive exited 0, and the replaced cluster kept
  confirming writes.
- **Cause:** A shard that was already restoring reused a generation that it had claimed only in the copy.
- **Fix:** It reuses a generation only where its claim is. By reading, the households of the first attempt also stayed as
  they were, even if the second location had more. That is now a gap.
- **Test:** `take_over_fences_the_cluster_after_a_failed_restore_from_a_copy` and
  `household_that_an_earlier_restore_left_behind_the_archive_is_a_gap`. Before, the second failed on [another
  refusal](failed-restore-makes-archive-outdated.md).
- **Cost:** One more read for each repeated shard.
