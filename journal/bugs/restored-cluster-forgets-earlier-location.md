# A restored cluster brought a household back without its writes at an interim location

- **Found by:** a model tester of the cluster and backup fixes.
- **How it showed:** The archive moved away and back. After a cluster restore, `restore --household` exited 0 with no gap
  and without a write that only the interim location had.
- **Cause:** Other locations came from a list in the cluster map, which a restore does not bring back.
- **Fix:** A household restore also follows every successor record of each location that it opens.
- **Test:** `restored_cluster_compares_a_household_with_every_interim_location` failed before the fix. The script passes.
- **Cost:** One listing for each location.
