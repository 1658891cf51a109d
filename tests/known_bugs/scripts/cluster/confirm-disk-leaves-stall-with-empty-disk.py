# Known issue, rank 3: Two of three nodes fail in turn, and the first returns with an empty disk. `confirm-disk` names
# the shards, but they stall until the second returns.
# Needs 2 cores for 40 s.
"""Two of three nodes fail in turn, and the first returns with an empty disk. `confirm-disk` ends no stall.

`--control` keeps that node's disk.
"""

import shutil
import time

from common import IS_CONTROL, run_scenario, wait_until


def check_quorum(cluster):
    cluster.start_nodes()
    service = cluster.create_household()
    cluster.kill_node(3)
    time.sleep(4)
    service.call_api("put", key="rule", value="confirmed")
    cluster.kill_node(2)
    if not IS_CONTROL:
        shutil.rmtree(cluster.directory / "nodes" / "3" / "data")
    cluster.start_node(3)
    time.sleep(4)
    replies = [cluster.run_command("cluster", "confirm-disk", "--node", node_id) for node_id in (1, 3)]
    is_served = wait_until(lambda: service.try_api("get", key="rule")[0] == 200, 20)
    return is_served, "status 200", f"{service.try_api('get', key='rule')} after confirm-disk returned {replies}"


run_scenario(check_quorum)
