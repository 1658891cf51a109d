# An export misdated writes in segments of the previous release

- **Found by:** a model tester of the backup fixes.
- **How it showed:** A write that was unarchived at a restart was missing from an export, which exited 0.
- **Cause:** Those segments do not mark unknown times, so the former leader's writes got the new leader's first time.
- **Fix:** The first time of such a list counts only if the shard's preceding section is in the same stream and no epoch
  starts within the increment.
- **Test:** `the_first_of_unmarked_commit_times_counts_only_without_a_leader_change` failed before the fix. The script
  passes.
