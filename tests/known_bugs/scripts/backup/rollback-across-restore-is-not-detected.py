"""A location that returns to a state from before a shard restore passes `verify-backup`, and restores old data.

The nodes keep writing there for 15 s after the rollback. Trigger: a `restore --stalled-shards` between the copy and the
rollback. The control leaves it out, and the rollback is detected.
"""

import subprocess
import time

from common import IS_CONTROL, Cluster, WebhookTarget, check_equal, run_script


def run_scenario(root):
    target = WebhookTarget()
    cluster = Cluster(root, webhook_target=target)
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.call_service(household, "put", key="rule", value="old")
    cluster.run("cluster", "backup", "--location", location)
    time.sleep(3)
    subprocess.run(["cp", "-a", location, root / "earlier"], check=True)
    if not IS_CONTROL:
        cluster.lose_quorum()
        cluster.run("cluster", "restore", "--stalled-shards")
        cluster.wait_until_healthy()
    cluster.call_service(household, "put", key="rule", value="before the rollback")
    time.sleep(3)
    location.rename(root / "discarded")
    (root / "earlier").rename(location)

    for index in range(15):
        cluster.call_service(household, "put", key="counter", value=str(index))
        time.sleep(1)
    action = {"request_id": "payment-1", "kind": "pay", "executor": "cloud"}
    cluster.call_service(household, "put", key="rule", value="new")
    cluster.call_service(household, "action/submit", action=action)
    time.sleep(4)
    verification = cluster.try_run("cluster", "verify-backup", "--location", location)
    cluster.replace_all_disks()
    restore = cluster.try_run("cluster", "restore", "--location", location)
    print(f"verify-backup: {verification}\nrestore: {restore}")
    if restore.exit_code != 0:
        check_equal(verification.exit_code, 1, "the exit code of verify-backup before a failed restore")
        return
    cluster.call_service(household, "action/submit", action=action)
    time.sleep(4)
    check_equal(
        {"rule": cluster.get_values(household, "rule"), "webhook_count": len(target.request_ids)},
        {"rule": ["new"], "webhook_count": 1},
        "after a restore that exited 0",
    )


run_script(run_scenario)
