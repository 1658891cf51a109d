"""Two nodes are moved, one at a time. Every disk is lost later, and the operator follows "Restore a cluster" in
docs/backup.md. The empty cluster must become healthy and restore. The control moves one node."""

import shutil

from common import IS_CONTROL, Cluster, poll_until, run_test


def test_restore(root):
    cluster, location = Cluster(root, shard_count=2).start_all(), root / "backups"
    cluster.create_household()
    location.mkdir()
    cluster.run_command("cluster", "backup", "--location", location)
    for node in (1,) if IS_CONTROL else (1, 2):
        cluster.stop_node(node)
        cluster.ports[node] = 7500 + 10 * node
        cluster.run_command("cluster", "reissue-node", "--node", node, "--host", f"127.0.0.1:{cluster.ports[node]}")
        cluster.start_node(node)
        cluster.wait_until_healthy()
    for node in cluster.initial_nodes:
        cluster.stop_node(node)
        shutil.rmtree(cluster.get_node_directory(node) / "data")
    for node in cluster.initial_nodes:
        cluster.start_node(node)
    if not poll_until(lambda: cluster.get_status().get("healthy"), 60):
        return f"expected a healthy cluster; got stalled shards {cluster.get_status()['stalled_shards']} after 60 s"
    cluster.run_command("cluster", "restore", "--location", location)


run_test(test_restore)
