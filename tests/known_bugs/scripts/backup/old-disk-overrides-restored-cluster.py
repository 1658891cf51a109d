"""One node that returns with its disk from before a cluster restore replaces the restored cluster's state.

Trigger: the old disk of node 3 predates the restore. In the control it is from just after the restore.
"""

import shutil
import signal
import time

from common import IS_CONTROL, Cluster, WebhookTarget, check_equal, run_script


def read_value(cluster, household):
    status, body = cluster.try_call_service(household, "get", key="rule")
    return body["versions"][0]["value"] if status == 200 else f"status {status}"


def run_scenario(root):
    target = WebhookTarget()
    cluster = Cluster(root, shard_count=6, webhook_target=target)
    location, households = cluster.create_location("backups"), [cluster.create_household() for _ in range(12)]
    data_directory, old_disk = cluster.get_node_directory(3) / "data", root / "old-disk"
    # Like any long-lived cluster, it has more elections, settings changes and writes than its successor.
    for node in cluster.node_ids * 2:
        cluster.stop_node(node, signal.SIGTERM)
        cluster.start_node(node)
        cluster.wait_until_healthy()
        cluster.run("cluster", "pause-outbox")
        cluster.run("cluster", "resume-outbox")
        time.sleep(2)
    for household in households * 20:
        cluster.call_service(household, "put", key="rule", value="old")
    cluster.run("cluster", "backup", "--location", location)
    cluster.stop_nodes()
    if not IS_CONTROL:
        shutil.copytree(data_directory, old_disk)

    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)
    if IS_CONTROL:
        cluster.stop_node(3)
        shutil.copytree(data_directory, old_disk)
        cluster.start_node(3)
        cluster.wait_until_healthy()
    for household in households:
        cluster.call_service(household, "put", key="rule", value="new", request_id="new")
    time.sleep(3)

    cluster.stop_node(3)
    cluster.empty_disk(3)
    old_disk.rename(data_directory)
    cluster.start_node(3)
    time.sleep(12)
    values = [read_value(cluster, household) for household in households]
    print("reads through node 1:", values)

    cluster.stop_node(3)
    cluster.empty_disk(3)
    cluster.start_node(3)
    time.sleep(8)
    status = cluster.get_status()
    print("after node 3 got an empty disk:", {name: status.get(name) for name in ("healthy", "stalled_shards")})
    serving = [household for household in households if int(household.split("-")[0]) not in status["stalled_shards"]]
    print("reads of the serving shards:", [read_value(cluster, household) for household in serving])
    for household in serving:
        action = {"request_id": "payment-1", "kind": "pay", "executor": "cloud"}
        cluster.try_call_service(household, "action/submit", action=action, timeout_s=1)
    time.sleep(5)
    backup = cluster.try_run("cluster", "backup", "--location", location)
    print("backup:", backup)
    check_equal(
        {
            "stale_read_count": values.count("old"),
            "webhook_count": len(target.request_ids),
            "backup_exit_code": backup.exit_code,
        },
        {"stale_read_count": 0, "webhook_count": len(households), "backup_exit_code": 0},
        "after one old disk",
    )


run_script(run_scenario)
