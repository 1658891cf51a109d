# A restore of the metadata group alone failed at a node with an empty disk

- **Found by:** a model developer, in a Rust test.
- **How it showed:** Beside a survivor that had missed the first backup, it failed with "another cluster".
- **Cause:** A random node served the request, and only one with households recognizes the location.
- **Fix:** The command asks the node with the most advanced replica.
- **Test:** `metadata_restore_takes_the_cluster_id_through_the_survivor` failed with the previous program.
- **Cost:** None.
