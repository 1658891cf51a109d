"""A second `restore --household` returns the state of the first deletion, and loses the archived writes since.

Trigger: a cluster restore while the household is deleted. The control leaves it out.
"""

import time

from common import IS_CONTROL, Cluster, WebhookTarget, check_equal, get_time_ms, run_script, wait_until


def run_scenario(root):
    target = WebhookTarget()
    cluster = Cluster(root, webhook_target=target)
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.call_service(household, "put", key="rule", value="old")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("household", "delete", "--household", household, "--yes")
    if not IS_CONTROL:
        cluster.replace_all_disks()
        cluster.run("cluster", "restore", "--location", location)
    cluster.run("cluster", "restore", "--household", household)

    action = {"request_id": "payment-1", "kind": "pay", "executor": "cloud"}
    cluster.call_service(household, "put", key="rule", value="new")
    cluster.call_service(household, "action/submit", action=action)
    wait_until(lambda: target.request_ids, 30, "the webhook")
    time.sleep(4)
    exported = cluster.export_items(household, get_time_ms())

    cluster.run("household", "delete", "--household", household, "--yes")
    print("restore:", cluster.run("cluster", "restore", "--household", household))
    cluster.call_service(household, "action/submit", action=action)
    time.sleep(4)
    check_equal(
        {"export": exported, "rule": cluster.get_values(household, "rule"), "webhook_count": len(target.request_ids)},
        {"export": {"rule": "new"}, "rule": ["new"], "webhook_count": 1},
        "after the second household restore",
    )


run_script(run_scenario)
