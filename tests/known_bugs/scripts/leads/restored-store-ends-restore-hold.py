"""A store that was restored from its own backup ends the restore hold, and a gated effect runs twice with no override.

The cloud is restored without a commit that only the phone had. Trigger: the phone's store is replaced by its backup
before it reports. Its rollback guard is intact."""

import shutil
import time

from common import IS_CONTROL, Cluster, check_equal, replace_directory, require, run_script


def run_scenario(root):
    cluster = Cluster(root)
    location, household = cluster.create_location("backups"), cluster.create_household()
    phone = cluster.join_device(household, "phone")
    cluster.run("cluster", "backup", "--location", location)
    phone.run("sync")
    shutil.copytree(phone.directory, root / "phone-backup")
    time.sleep(3)
    location.rename(root / "unreachable")
    location.touch()
    action, handler = {"request_id": "payment-1", "kind": "pay", "executor": "device"}, f"cat >> {root / 'effects'}"
    require(phone.submit_action(action, "--exec", handler)["outcome"] == "succeeded", "the effect ran")
    cluster.stop_nodes()
    location.unlink()
    (root / "unreachable").rename(location)
    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)

    if not IS_CONTROL:
        replace_directory(phone.directory, root / "phone-backup")
    phone.try_run("sync")
    print("restore_hold:", cluster.run("household", "inspect", "--household", household)["restore_hold"])
    phone.submit_action(action, "--exec", handler)
    check_equal(len((root / "effects").read_text().splitlines()), 1, "the runs of the effect")


run_script(run_scenario)
