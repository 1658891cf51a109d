# Known issue, rank 3: After the upgrade a command conflicts with an action that 0.4.0 left held.
"""The commands do not own the write of an action that 0.4.0's command left held. Needs HOMESTATE_0_4_0."""

import os
import signal

from common import BINARY, IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1, binary=BINARY if IS_CONTROL else os.environ["HOMESTATE_0_4_0"])
    device = cluster.join_device(cluster.create_household(), "laptop")
    action = {"request_id": "book", "kind": "book", "executor": "none", "writes": [{"key": "trip", "value": "booked"}]}
    require(device.submit_action(action, "--offline")["state"] == "held", "expected a held action")
    cluster.stop_nodes(signal.SIGTERM)
    cluster.binary = device.binary = BINARY
    cluster.start_nodes()
    device.run("get", "trip")
    device.run("sync")
    require(device.run("action", "status", "book")["state"] == "committed", "expected a committed action")
    device.run("put", "trip", "paid")
    check_equal(device.get_values("trip"), ["paid"], "values after the only writer's put")


run_script(run_scenario)
