# Two confirmations overlooked partitioned nodes

- **Found by:** a model reviewer of the incident commands, from reading.
- **Symptom:** `revoke-node --force` printed "Every node refuses" beside a partition. And with one reachable old disk of a shard that had moved, a command such as `pause-outbox` could count that partitioned shard as confirmed.
- **Cause:** The forced command cannot wait for a shard without a quorum, and did not say so. `compute_min_map_versions` took the outdated replica's voters for the group.
- **Fix:** `revoke-node` names the nodes that it has not reached. A voter counts only if it reports a replica, and a group without a reachable leader also needs a quorum of its targets.
- **Siblings:** An unforced revocation can miss a minority too, and names it likewise.
- **Test:** `forced_revocation_names_the_nodes_that_it_has_not_reached` and `map_does_not_count_for_a_partitioned_shard_through_the_voters_of_an_old_disk`.
- **Cost:** One status request in `revoke-node`.
