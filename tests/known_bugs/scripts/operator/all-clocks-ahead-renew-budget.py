# Known issue, rank 1: If a majority starts after a stop of all nodes and all their clocks have the same error, that
# cannot be told from another downtime: budgets renew early or expired webhooks are sent.
"""All three nodes restart with clocks that are 20 days ahead, and then with right ones. Cluster time, which budget
periods follow, must not stay ahead. In the control one clock is right. Needs faketime."""

import os
import subprocess
import time

from common import IS_CONTROL, Cluster, run_test, wait_until


def test_wrong_clocks(root):
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    env = {
        **os.environ,
        "LD_PRELOAD": library,
        "FAKETIME": "+20d",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    cluster = Cluster(root).start_all()
    household = cluster.create_household()
    for wrong_nodes in ([1, 2] if IS_CONTROL else [1, 2, 3], []):
        for node in cluster.initial_nodes:
            cluster.stop_node(node)
        for node in cluster.initial_nodes:
            cluster.start_node(node, env=env if node in wrong_nodes else None)
        cluster.wait_until_healthy()
        body = {"key": f"key/{len(wrong_nodes)}", "value": "text"}
        wait_until(lambda body=body: cluster.call_service(1, household, "put", body)[0] == 200, 30, "put")
    versions = wait_until(
        lambda: cluster.call_service(1, household, "get", {"key": "key/0"})[1].get("versions"), 30, "get"
    )
    lead_days = (versions[0]["timestamp_ms"] / 1000 - time.time()) / 86400
    if lead_days > 1:
        return f"expected the right time; got one that is {lead_days:.0f} days ahead"


run_test(test_wrong_clocks)
