"""After `restore --stalled-shards`, a node that returns replaces the cluster map, and with it every later setting.

Trigger: the surviving node missed some settings changes, and a lost node returns with its disk. In the control the
surviving node has those changes.
"""

import signal
import time

from common import IS_CONTROL, Cluster, WebhookTarget, check_equal, require, run_script, wait_until


def run_scenario(root):
    target = WebhookTarget()
    cluster = Cluster(root, webhook_target=target)
    if not IS_CONTROL:
        cluster.stop_node(3, signal.SIGTERM)
    for command in ("pause-outbox", "revoke-escrow", "resume-escrow", "resume-outbox"):
        cluster.run("cluster", command)
    time.sleep(2)
    cluster.stop_nodes()
    cluster.start_node(3)
    wait_until(lambda: cluster.get_status().get("stalled_shards"), 60, "a stalled shard")
    print("restore:", cluster.run("cluster", "restore", "--stalled-shards"))

    household = cluster.create_household()
    cluster.run("cluster", "pause-outbox")
    cluster.run("cluster", "revoke-escrow")
    cluster.call_service(
        household, "action/submit", timeout_s=1, action={"request_id": "payment-1", "kind": "pay", "executor": "cloud"}
    )
    time.sleep(2)
    require(not target.request_ids, "the paused outbox sent nothing")
    cluster.start_node(1)
    cluster.start_node(2)
    time.sleep(15)
    status = cluster.get_status()
    print("status:", {name: value for name, value in status.items() if name != "nodes"})
    check_equal(
        {
            "outbox_paused": status["outbox_paused"],
            "escrow_revoked": status["escrow_revoked"],
            "webhooks": target.request_ids,
        },
        {"outbox_paused": True, "escrow_revoked": True, "webhooks": []},
        "after the nodes returned",
    )


run_script(run_scenario)
