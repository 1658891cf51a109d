"""A node of the lost cluster that boots after the restore gives its cluster map to the restored cluster.

Trigger: node 4, which is not an initial node, starts with its disk after the restore. In the control it stays down.
"""

import time

from common import IS_CONTROL, Cluster, WebhookTarget, check_equal, run_script


def run_scenario(root):
    target = WebhookTarget()
    cluster = Cluster(root, shard_count=2, webhook_target=target)
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.run("cluster", "add-node", "--node", f"zone-4=127.0.0.1:{cluster.base_port + 30}")
    cluster.start_node(4)
    time.sleep(3)
    cluster.wait_until_healthy()
    # Like any long-lived cluster, it has more settings changes than its successor.
    for command in ("pause-outbox", "resume-outbox") * 6:
        cluster.run("cluster", command)
    cluster.run("cluster", "backup", "--location", location)

    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)
    if not IS_CONTROL:
        cluster.start_node(4)
    time.sleep(8)
    cluster.stop_node(4)

    action = {"request_id": "payment-1", "kind": "pay", "executor": "cloud"}
    cluster.try_call_service(household, "action/submit", action=action, timeout_s=1)
    time.sleep(8)
    backup = cluster.try_run("cluster", "backup", "--location", location)
    print("backup:", backup)
    check_equal(
        {"webhook_count": len(target.request_ids), "backup_exit_code": backup.exit_code},
        {"webhook_count": 1, "backup_exit_code": 0},
        "after node 4 ran for 8 s",
    )


run_script(run_scenario)
