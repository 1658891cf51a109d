# Above 75 nodes no backup held the cluster directory

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `recover-directory` failed.
- **Cause:** The copy exceeded the room of the cluster map.
- **Fix:** As in [directory-copy-fills-cluster-map](directory-copy-fills-cluster-map.md).
- **Siblings:** See there.
- **Test:** `copy_of_a_directory_with_1000_nodes_is_small_and_whole`.
