"""A scheduled backup while the location is unmounted moves the archive into the empty mount point.

Trigger: `cluster backup` during the outage. The control leaves it out. A rename stands for each unmount and mount.
"""

import shutil
import time

from common import IS_CONTROL, Cluster, WebhookTarget, check_equal, require, run_script, wait_until


def run_scenario(root):
    target = WebhookTarget()
    cluster = Cluster(root, webhook_target=target)
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.run("cluster", "backup", "--location", location)
    time.sleep(3)
    volume = location.rename(root / "volume")
    location.mkdir()

    action = {"request_id": "payment-1", "kind": "pay", "executor": "cloud"}
    cluster.call_service(household, "action/submit", action=action, timeout_s=1)
    time.sleep(6)
    require(not target.request_ids, "the webhook waits for the archive")
    if not IS_CONTROL:
        print("backup:", cluster.try_run("cluster", "backup", "--location", location, "--keep", 14))
    time.sleep(10)

    cluster.stop_nodes()
    shutil.rmtree(location)
    volume.rename(location)
    cluster.replace_all_disks()
    print("restore:", cluster.run("cluster", "restore", "--location", location))
    cluster.call_service(household, "action/submit", action=action)
    wait_until(lambda: target.request_ids, 30, "the webhook")
    time.sleep(4)
    check_equal(target.request_ids, ["payment-1"], "the webhooks")


run_script(run_scenario)
