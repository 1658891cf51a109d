"""A shard that is added during the upgrade from fd4c218 must start, or the last old node is never safe to stop.

Trigger: an upgraded voter is down from the addition until the old node leads the metadata group.
In the control the leadership stays on an upgraded node. Needs FD4C218_HOMESTATE.
"""

import os
import signal
import time

import common
from common import IS_CONTROL, Cluster, poll_until, require, run_test, wait_until

# The kill must precede the voter's registration.
ATTEMPT_COUNT = 14


def check_added_shard(root):
    binary, common.BINARY = common.BINARY, os.environ["FD4C218_HOMESTATE"]
    cluster = Cluster(root, shard_count=1, has_tls=False).start_all()
    common.BINARY = binary
    for node in (3, 2):
        cluster.stop_node(node, signal.SIGTERM)
        cluster.start_node(node)
        cluster.wait_until_healthy()

    for shard_count in range(2, 2 + ATTEMPT_COUNT):
        cluster.run_command("cluster", "prefer-leaders", "--zone", "b")
        time.sleep(2)
        cluster.wait_until_healthy()
        status, body = cluster.call_admin(2, "PUT", "/cluster/shards", {"shard_count": shard_count})
        cluster.stop_node(3)
        require(status == 200, f"adding a shard returned {status}: {body}")
        if not IS_CONTROL:
            cluster.run_command("cluster", "prefer-leaders", "--zone", "a")
        time.sleep(2)
        wait_until(lambda: cluster.get_status().get("leaders_settled"), 60, "settled leaders")
        cluster.start_node(3)
        if not poll_until(lambda: cluster.get_status().get("healthy"), 30):
            status = cluster.get_status()
            require(all(node["up"] for node in status["nodes"]), f"a node is down: {status}")
            exit_code, _ = cluster.try_command("cluster", "safe-to-stop", "--node", 1, "--wait", 10)
            got = f"the stalled shards {status['stalled_shards']}, and exit code {exit_code} from safe-to-stop"
            return f"expected a healthy cluster with all nodes up; got {got} for the old node"
    return None


run_test(check_added_shard)
