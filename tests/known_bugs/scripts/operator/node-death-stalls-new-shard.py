"""Node 3 answers the check of a shard addition, and dies before the new shard's first election, which a cut link to
node 2 delays. The other two must start the shard. In the control node 3 lives."""

import time

from common import IS_CONTROL, Cluster, poll_until, require, run_test, wait_until


def test_shard_addition(root):
    cluster = Cluster(root, shard_count=1).start_all()
    cluster.partition_nodes([3], [2], is_raft_only=True)
    time.sleep(3)
    status, body = cluster.call_admin(1, "PUT", "/cluster/shards", {"shard_count": 2})
    require(status == 200, f"adding a shard returned {status}: {body}")
    if not IS_CONTROL:
        cluster.stop_node(3)
    cluster.heal_partition()
    wait_until(lambda: cluster.get_status().get("shard_count") == 2, 30, "two shards")
    if not poll_until(lambda: cluster.get_status().get("stalled_shards") == [], 20):
        require(cluster.get_status().get("stalled_shards") == [1], "another shard than the new one is stalled")
        return "expected a leader of the new shard within 20 s; got none"


run_test(test_shard_addition)
