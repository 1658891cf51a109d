# After two nodes had moved, a cluster with emptied disks elected no leader

**Found by:** a model tester of operator commands.

**Symptom:** Step 2 of the documented restore never ended. With three moved nodes, each exited after 30 s.

**Cause:** An empty disk knows only `cluster.initial_nodes`, which kept the first addresses. Two moved nodes could not dial each other.

**Fix:** Every configuration that the command writes has the current addresses of the initial nodes. Of two nodes, the one that moved
later therefore knows the other, which learns its address from the connection. The restore also tries the cluster directory's address of each node:
the test failed once because the restore preceded a node's announcement.

**Test:** `backup_is_restored_on_emptied_disks_after_every_node_has_moved`. It failed before the fix.

**Cost:** None. Nodes that moved under fd4c218 need one more `reissue-node`, which the changelog says.
