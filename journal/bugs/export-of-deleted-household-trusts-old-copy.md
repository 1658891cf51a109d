# An export of a deleted household trusted an old copy

- **Found by:** a model tester of the operator's tools.
- **How it showed:** For a time after the copy, it exited 0 with the copy's last value.
- **Cause:** An open session counted as complete if the cluster lacked the household.
- **Fix:** If the cluster has deleted the household, the location must show a deletion. Any other location than the archive's is
  also compared as for `restore --household`.
- **Test:** `export_of_a_household_that_the_cluster_lacks_refuses_an_outdated_copy` failed with the previous program. The script
  passes.
- **Cost:** That comparison. The request has an optional `known_archive`.
