"""A cluster that `restore --take-over` has replaced still sends the webhooks that were pending, on stale reads.

Trigger: the action commits before the take-over, while its target is down. In the control it commits after it.
"""

import time

from common import IS_CONTROL, Cluster, WebhookTarget, check_equal, run_script


def run_scenario(root):
    target = WebhookTarget(is_listening=False)
    old_cluster = Cluster(root, "old", webhook_target=target)
    new_cluster = Cluster(root, "new", base_port=22000, webhook_target=target)
    location, household = old_cluster.create_location("backups"), old_cluster.create_household()
    old_cluster.call_service(household, "put", key="rule", value="may pay")
    old_cluster.run("cluster", "backup", "--location", location)
    token = old_cluster.call_service(household, "get", key="rule")["token"]
    action = {"request_id": "payment-1", "kind": "pay", "executor": "cloud", "reads": [token]}
    if not IS_CONTROL:
        old_cluster.call_service(household, "action/submit", action=action)
    print("restore:", new_cluster.run("cluster", "restore", "--location", location, "--take-over"))
    if IS_CONTROL:
        old_cluster.call_service(household, "action/submit", action=action)
    new_cluster.call_service(household, "put", key="rule", value="must not pay")
    # This write makes the old cluster find its fence.
    old_cluster.call_service(household, "put", key="other", value="1")
    time.sleep(3)
    target.start_listening()
    deadline = time.monotonic() + 45
    while not target.request_ids and time.monotonic() < deadline:
        time.sleep(0.2)
    check_equal(target.request_ids, [], "the webhooks after the take-over")


run_script(run_scenario)
