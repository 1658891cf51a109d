"""A store reports after an override, while a webhook that was committed after the hold is waiting."""

import shutil

from common import IS_CONTROL, Cluster, generate_webhook_secret, require, run_test, start_webhook_target, wait_until


def start_archived_cluster(root):
    """Returns the cluster, a household, its two devices and the request ids that the webhook target has received."""
    cluster, (url, request_ids), secret = Cluster(root), start_webhook_target(), generate_webhook_secret()
    for node in (1, 2, 3):
        cluster.configure_webhook(node, url, secret)
    household = cluster.start_all().create_household(
        budgets=[{"name": "travel", "limit": 100000, "currency": "EUR", "period": "month", "escrow": 0}]
    )
    devices = [cluster.join_device(household, name) for name in ("phone", "laptop")]
    (root / "backups").mkdir()
    cluster.run_command("cluster", "backup", "--location", root / "backups")
    for device in devices:
        device.run_command("sync")
    return cluster, household, devices, request_ids


def start_archive_outage(root):
    (root / "backups").rename(root / "unreachable")
    (root / "backups").touch()


def restore_cluster(cluster, root):
    for node in (1, 2, 3):
        cluster.stop_node(node)
        shutil.rmtree(cluster.get_node_directory(node) / "data")
    (root / "backups").unlink()
    (root / "unreachable").rename(root / "backups")
    cluster.start_all().run_command("cluster", "restore", "--location", root / "backups")


def test_new_webhook_is_sent(root):
    cluster, household, (phone, laptop), request_ids = start_archived_cluster(root)

    def commit_action(request_id):
        action = {
            "request_id": request_id,
            "kind": "book",
            "executor": "cloud",
            "spend": {"budget": "travel", "amount": 500},
        }
        status = cluster.call_service(1, household, "action/submit", {"action": action})[1]
        require(status["state"] == "committed", f"{request_id} did not commit: {status}")

    def get_status():
        return cluster.call_service(1, household, "action/status", {"request_id": "after-hold"})[1]

    start_archive_outage(root)
    commit_action("before-restore")
    phone.run_command("sync")
    restore_cluster(cluster, root)
    laptop.run_command("sync")
    cluster.run_command("household", "override-restore-hold", "--household", household)
    if IS_CONTROL:
        phone.run_command("sync")
    cluster.run_command("cluster", "pause-outbox")
    commit_action("after-hold")
    phone.run_command("sync")
    cluster.run_command("cluster", "resume-outbox")
    wait_until(lambda: get_status()["outcome"], 30, "outcome of after-hold")
    if "after-hold" not in request_ids:
        status = get_status()
        return (
            f"expected the webhook after resume-outbox, got none; outcome {status['outcome']}, charged "
            f"{status['charged']}"
        )


run_test(test_new_webhook_is_sent)
