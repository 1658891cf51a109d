# After a whole restore, a node with outdated files accepted a revoked token

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A node that restarted from an earlier join secret answered 200 to the revoked token and 401 to the current one.
- **Cause:** Only a shard restore put the tokens into the cluster map, so each node's files decided again.
- **Fix:** A whole restore and a drill do so too, before any shard serves.
- **Siblings:** The admin token. The device issuer was already in the map.
- **Test:** `restored_cluster_overrides_outdated_node_files_and_archives_its_tokens`.
- **Remains:** A cluster that 0.4.0 has restored has no tokens in its map until the next rotation.
