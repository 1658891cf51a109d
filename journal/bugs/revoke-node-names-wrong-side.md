# `revoke-node` named the wrong side of a partition

- **Found by:** a model tester of the cluster fixes.
- **Symptom:** Two metadata voters were cut off from four nodes. `unreached_nodes` named the only two that refused the revoked node.
- **Cause:** The CLI took the list from the status with the most nodes up, which need not have the revocation.
- **Fix:** The node that commits the revocation returns the nodes that have not reported its map version.
- **Siblings:** A node that is up and is not awaited, because its syncs are slow, is named too.
- **Test:** `forced_revocation_on_the_smaller_side_of_a_partition_names_the_larger_side`.
- **Cost:** The response of the admin API has a new field.
