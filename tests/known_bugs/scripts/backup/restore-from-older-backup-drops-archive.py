"""`cluster restore --backup ID` ignores the whole archive that follows an earlier restore.

Trigger: one `cluster restore --stalled-shards` between the backup and the restore. The control leaves it out.
"""

import time

from common import IS_CONTROL, Cluster, WebhookTarget, check_equal, run_script, wait_until


def run_scenario(root):
    target = WebhookTarget()
    cluster = Cluster(root, webhook_target=target)
    location = cluster.create_location("backups")
    household, deleted_household = cluster.create_household(), cluster.create_household()
    cluster.call_service(household, "put", key="rule", value="old")
    backup = cluster.run("cluster", "backup", "--location", location)["backup"]

    if not IS_CONTROL:
        cluster.lose_quorum()
        print("shard restore:", cluster.run("cluster", "restore", "--stalled-shards"))
        cluster.wait_until_healthy()

    action = {"request_id": "payment-1", "kind": "pay", "executor": "cloud"}
    cluster.call_service(household, "put", key="rule", value="new")
    cluster.call_service(household, "action/submit", action=action)
    wait_until(lambda: target.request_ids, 30, "the webhook")
    new_household = cluster.create_household()
    cluster.run("household", "delete", "--household", deleted_household, "--yes")
    time.sleep(5)
    print("list-backups:", cluster.run("cluster", "list-backups", "--location", location))

    cluster.replace_all_disks()
    result = cluster.try_run("cluster", "restore", "--location", location, "--backup", backup)
    print("restore --backup:", result)
    if result.exit_code != 0:
        # A refusal is correct too, if the plain restore then works.
        cluster.run("cluster", "restore", "--location", location)
    cluster.call_service(household, "action/submit", action=action)
    time.sleep(4)
    check_equal(
        {
            "rule": cluster.get_values(household, "rule"),
            "webhook_count": len(target.request_ids),
            "new_household_exists": cluster.get_values(new_household, "rule") is not None,
            "deleted_household_exists": cluster.get_values(deleted_household, "rule") is not None,
        },
        {"rule": ["new"], "webhook_count": 1, "new_household_exists": True, "deleted_household_exists": False},
        "after the restore",
    )


run_script(run_scenario)
