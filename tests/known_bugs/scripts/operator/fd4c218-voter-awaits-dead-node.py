# Known issue, rank 2: A node dies during `add-shards` while another still runs 0.2.0. The new shards may wait until it
# returns.
"""A shard is added while node 1 runs fd4c218, and node 3 dies before node 1 has heard from it. The two other voters
must start the shard. In the control node 1 is upgraded too. Needs FD4C218_HOMESTATE."""

import os
import signal

import common
from common import IS_CONTROL, Cluster, poll_until, require, run_test


def test_added_shard(root):
    binary, common.BINARY = common.BINARY, os.environ["FD4C218_HOMESTATE"]
    cluster = Cluster(root, shard_count=1, has_tls=False).start_all()
    common.BINARY = binary
    for node in (3, 2, 1) if IS_CONTROL else (3, 2):
        cluster.stop_node(node, signal.SIGTERM)
        cluster.start_node(node)
        cluster.wait_until_healthy()
    cluster.run_command("cluster", "prefer-leaders", "--zone", "b")
    cluster.wait_until_healthy()
    cluster.partition_nodes([1], [3])
    status, body = cluster.call_admin(2, "PUT", "/cluster/shards", {"shard_count": 2})
    require(status == 200, f"adding a shard returned {status}: {body}")
    cluster.stop_node(3)

    def list_stalled_shards():
        status, body = cluster.call_admin(2, "GET", "/cluster")
        require(status == 200, f"the cluster status returned {status}: {body}")
        return body["stalled_shards"]

    if not poll_until(lambda: not list_stalled_shards(), 20):
        require(list_stalled_shards() == [1], "another shard than the added one is stalled")
        return "expected a leader of the added shard within 20 s; got none"


run_test(test_added_shard)
