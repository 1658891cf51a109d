# A shard restore made a revoked node a member again

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The survivor had missed `revoke-node`. The revoked node received replicas and served reads.
- **Cause:** Only a whole restore read the archive's list of revoked nodes.
- **Fix:** Every recovery of the settings merges that list. The command also reads it first, so it recreates no group on such a node, and revokes it before it recreates a data shard.
- **Siblings:** The generations of reissued nodes were not archived at all, and are now merged in the same way. `revoke-node` and `remove-node` succeeded while the archive lacked them.
- **Test:** `shard_restore_refuses_the_nodes_that_only_the_archive_shows_as_revoked_or_reissued`, `revocation_of_a_node_applies_and_fails_while_the_archive_lacks_it`.
- **Cost:** Those two commands exit 1 in an outage of the archive, although they apply. A shard restore that repeats a revocation waits up to 5 s for an unreachable archive.
- **Failed attempt:** The command's first read needed a quorum, so it only timed out. It would also have taken the revocations from a successor's location, which lists every node of this cluster: `location_of_a_successor_revokes_no_node_of_its_predecessor`.
