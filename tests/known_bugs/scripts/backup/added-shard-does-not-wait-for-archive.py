"""A shard that is added during an outage of the location sends webhooks whose commits no archive has.

Trigger: `add-shards` while the location is unavailable. The control adds the shards before the outage.
"""

import time

from common import IS_CONTROL, Cluster, WebhookTarget, check_equal, run_script


def run_scenario(root):
    target = WebhookTarget()
    cluster = Cluster(root, webhook_target=target)
    location = cluster.create_location("backups")
    cluster.run("cluster", "backup", "--location", location)
    if IS_CONTROL:
        cluster.run("cluster", "add-shards", "--total", 4)
        time.sleep(8)
    location.rename(root / "unmounted")
    location.touch()
    print("add-shards:", cluster.try_run("cluster", "add-shards", "--total", 4))
    time.sleep(5)
    for index in range(10):
        household = cluster.create_household()
        action = {"request_id": f"payment-{index}-in-{household}", "kind": "pay", "executor": "cloud"}
        cluster.try_call_service(household, "action/submit", action=action, timeout_s=1)
    time.sleep(5)
    check_equal(len(target.request_ids), 0, "the number of webhooks during the outage")


run_script(run_scenario)
