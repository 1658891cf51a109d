# Known issue, rank 2: If every initial node starts with an empty disk while no added node reaches it, they form a
# second cluster, which answers 404.
"""The initial node of a grown cluster starts with an empty disk while no added node reaches it. It forms a second
cluster, which denies the first one's household. In the control the partition ends before that start."""

import shutil

from common import IS_CONTROL, Cluster, poll_until, run_test


def test_empty_disk(root):
    cluster = Cluster(root, zones="a", shard_count=1).start_all()
    cluster.run_command("cluster", "add-node", "--node", f"b=127.0.0.1:{cluster.get_port(2)}")
    cluster.start_node(2)
    cluster.wait_until_healthy()
    household = cluster.create_household()
    cluster.stop_node(1)
    shutil.rmtree(cluster.get_node_directory(1) / "data")
    cluster.partition_nodes([1], [2])
    if IS_CONTROL:
        cluster.heal_partition()
    cluster.start_node(1)
    if poll_until(lambda: cluster.call_service(1, household, "get", {"key": "rule"}, timeout_s=1)[0] == 404, 30):
        return "expected 200 or 503 for an existing household; got 404"


run_test(test_empty_disk)
