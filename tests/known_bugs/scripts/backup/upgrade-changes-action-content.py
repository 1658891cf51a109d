"""After the upgrade from 0.1.0, the unchanged retry of a committed action is rejected as other content.

Trigger: one of the action's writes has an array as its value. The control uses a string. Needs OLD_HOMESTATE.
"""

import json
import os
import signal

from common import BINARY, IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, binary=os.environ["OLD_HOMESTATE"])
    phone = cluster.join_device(cluster.create_household(), "phone")
    write = {"key": "shopping-list", "value": "empty" if IS_CONTROL else []}
    action = {"request_id": "order-1", "kind": "order", "executor": "device", "writes": [write]}
    handler = ("--exec", "cat > /dev/null")
    for _ in range(2):
        require(phone.submit_action(action, *handler)["state"] == "committed", "0.1.0 answered committed")
    cluster.stop_nodes(signal.SIGTERM)
    cluster.binary = phone.binary = BINARY
    cluster.start_nodes()
    retry = phone.try_run("action", "submit", "-", *handler, stdin=json.dumps(action)).parse_json()
    check_equal(retry.get("state") or retry["error"], "committed", "the identical retry")


run_script(run_scenario)
