# Known issue, rank 1: A restore from an old copy of a location that is gone cannot detect that, and a resubmitted
# action repeats its webhook.
"""The location is lost with the disks. A restore from an old copy of it sends a webhook again when the cloud service
resubmits its action.

The control restores from the location itself.
"""

import shutil
import time

from common import IS_CONTROL, Cluster, WebhookTarget, check_equal, run_script, wait_until


def run_scenario(root):
    target = WebhookTarget()
    cluster = Cluster(root, webhook_target=target)
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.run("cluster", "backup", "--location", location)
    cluster.stop_nodes()
    copy = shutil.copytree(location, root / "copy")
    cluster.start_nodes()
    action = {"request_id": "trip", "kind": "book", "executor": "cloud"}
    cluster.call_service(household, "action/submit", action=action, timeout_s=30)
    wait_until(lambda: target.request_ids, 30, "the webhook")
    cluster.replace_all_disks()
    if not IS_CONTROL:
        shutil.rmtree(location)
    cluster.run("cluster", "restore", "--location", location if IS_CONTROL else copy)
    cluster.call_service(household, "action/submit", action=action, timeout_s=30)
    time.sleep(3)
    check_equal(target.request_ids, ["trip"], "the webhooks")


run_script(run_scenario)
