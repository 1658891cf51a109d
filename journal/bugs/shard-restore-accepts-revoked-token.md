# After a shard restore the survivor accepted a revoked token

- **Found by:** a model tester of the operator's tools.
- **Symptom:** One node accepted the old service token, and refused the current one.
- **Cause:** Until the first rotation each node's files decide, and the restore asked one node.
- **Fix:** Both restores call `check_each_node`. The shard restore then stores the checked credentials in the map, for the nodes that were down.
- **Siblings:** The admin token and the device issuer.
- **Test:** `shard_restore_leaves_no_node_with_the_revoked_token_of_its_own_files`.
