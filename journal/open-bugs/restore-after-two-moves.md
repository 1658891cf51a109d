# After two nodes have moved, the documented cluster restore cannot start

**Found by** a model tester. [Its script](../../tests/known_bugs/scripts/operator/restore-after-two-moves.py) shows it.

**Trigger.** Two of the three initial nodes are moved with `reissue-node --host`, one at a time. Later every disk is emptied, and the nodes start on their current hosts.

**Result.** No group gets a leader (60 s), although `cluster status` shows three nodes up, so step 2 never ends. The log repeats "cannot announce this node's new addresses". With three moved nodes, each exits after 30 s with "move one node at a time". No message names `cluster init --from`, which the documents ask for only with other hosts.

**Cause.** An empty disk builds its map from `cluster.initial_nodes`, which `reissue_node` (homestate-server/src/launcher/nodes.rs) leaves at the former addresses. Two moved nodes cannot dial each other, a new group needs all its voters (`complete_bootstrap`, homestate-consensus/src/node/lifecycle.rs), and the announcement (announcements.rs) needs the metadata group.
