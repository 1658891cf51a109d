"""If the first manifest of an added shard is not written, the write is never retried, and a restore omits the shard.

Trigger: the location's disk is full for 3 s while `cluster add-shards` runs. In the control it is full just before.
The script mounts a tmpfs in a mount namespace of its own.
"""

import re
import subprocess
import time

from common import IS_CONTROL, OPENER, Cluster, WebhookTarget, check_equal, mount_tmpfs, run_script, wait_until


def fill_disk(path):
    subprocess.run(["dd", "if=/dev/zero", f"of={path}", "bs=4096"], stderr=subprocess.DEVNULL)


def sum_metric(cluster, name):
    texts = [
        OPENER.open(f"http://127.0.0.1:{cluster.base_port + 10 * index + 1}/metrics").read().decode()
        for index in range(3)
    ]
    return sum(int(re.search(rf"^{name} (\d+)", text, re.M)[1]) for text in texts)


def run_scenario(root):
    location = mount_tmpfs(root / "backups", "8m")
    target = WebhookTarget()
    cluster = Cluster(root, webhook_target=target)
    cluster.run("cluster", "backup", "--location", location)
    time.sleep(2)

    fill_disk(location / "filler")
    if not IS_CONTROL:
        # A refusal is correct too.
        cluster.try_run("cluster", "add-shards", "--total", 4)
    time.sleep(3)
    (location / "filler").unlink()
    cluster.run("cluster", "add-shards", "--total", 4)
    time.sleep(15)

    action = {"request_id": "payment-1", "kind": "pay", "executor": "cloud"}
    households = [cluster.create_household("--external-id", f"customer-{index}") for index in range(12)]
    for household in households:
        cluster.call_service(household, "put", key="rule", value="kept")
        cluster.call_service(household, "action/submit", action=action)
    # A webhook is sent only once its commit is archived.
    wait_until(lambda: len(target.request_ids) == len(households), 60, "the webhooks")
    phone = cluster.join_device(max(households), "phone")
    time.sleep(10)
    print("homestate_unarchived_shards:", sum_metric(cluster, "homestate_unarchived_shards"))
    print("verify-backup:", cluster.try_run("cluster", "verify-backup", "--location", location))

    cluster.replace_all_disks()
    print("restore:", cluster.run("cluster", "restore", "--location", location))
    print("the phone's sync:", phone.try_run("sync", "--timeout", 3))
    restored_count = sum(cluster.get_values(household, "rule") == ["kept"] for household in households)
    check_equal(restored_count, len(households), "the archived households after a restore that exited 0")


run_script(run_scenario)
