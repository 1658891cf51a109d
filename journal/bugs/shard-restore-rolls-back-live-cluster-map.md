# A shard restore rolled back the map of nodes that were serving

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A revoked token worked again, and a paused webhook left.
- **Cause:** The metadata group was recreated on its last replica, although other reachable nodes had a later map.
- **Fix:** It is recreated on a node with the highest map version.
- **Siblings:** If the later map is only on unreachable nodes, the archive has it, and webhooks wait for the merge.
- **Test:** `metadata_group_continues_on_a_node_with_the_latest_map`.
