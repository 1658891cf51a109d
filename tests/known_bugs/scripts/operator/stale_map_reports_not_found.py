"""Adds shards while a draining node is partitioned, and reads a household of a new shard through that node."""

import time

from common import IS_CONTROL, Cluster, require, run_test


def test_read(root):
    cluster = Cluster(root, zones="abca", shard_count=6).start_all()
    cluster.run_command("cluster", "drain-node", "--node", 4)
    cluster.wait_until_healthy()
    if not IS_CONTROL:
        cluster.partition_nodes([4])
    cluster.run_command("cluster", "add-shards", "--total", 12)
    household = cluster.create_household(household="11-00000000000000aa")
    require(cluster.call_service(1, household, "put", {"key": "k", "value": "1"})[0] == 200, "the put failed")
    if IS_CONTROL:
        cluster.partition_nodes([4])
    time.sleep(3)
    status, body = cluster.call_service(4, household, "get", {"key": "k"})
    delete_status = cluster.call_admin(4, "DELETE", f"/households/{household}")[0]
    if 404 in (status, delete_status):
        return (
            f"expected 200 or 503 for a household that exists; got {status} {body} for get, and {delete_status} "
            "for its deletion"
        )


run_test(test_read)
