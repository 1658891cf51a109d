# After a secret rotation, restarted nodes sent no webhook

**Found by** a model tester of the operator's commands.

**How it showed.** Three of six nodes restarted after the rotation and counted as having other settings. Seven of 60 effects waited while the status was healthy.

**Cause.** A node hashed its secret files only at its start, so the running nodes kept the old digest.

**Fix.** A node reads the files every second and reports a valid change. The status is not healthy while a node with other settings leads a shard. Leaving the secrets out of the digest was rejected: a new node with a wrong secret would then send.

**Test.** `node_that_restarts_after_a_secret_rotation_has_the_clusters_settings` timed out with the previous release's binary.

**Cost and limits.** While the files differ during a rotation, the nodes in the minority hand over their shards, as in a change of targets.
