# A node that alone could not reach the archive kept its shards

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Every service write in that node's shards got 503 for as long as its link to S3 was cut.
- **Cause:** The writer's failure was no input to the choice of a leader.
- **Fix:** After a slow flush the node probes the location, and its headers carry the result. Its peers then probe too. It hands its shards to one that reaches the location, and gets them back when it does again. A result counts after 5 s, and an outage of all nodes moves nothing.
- **Siblings:** A directory that one node has not mounted fails the same probe. The probe only reads, so a node that can read and not write still keeps its shards.
- **Test:** `only_a_node_that_alone_cannot_reach_the_archive_hands_over_its_shards`. Only the script runs the probes.
- **Cost:** A listing and two reads a second on each node during the fault. `cluster status` still ignores it.
