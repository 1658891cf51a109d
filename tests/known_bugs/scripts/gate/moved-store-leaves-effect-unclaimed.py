# Known issue, rank 2: A restore loses a held action, and the store lacks its guard, as on a new machine. Its original
# may still run the effect, so that stays pending, and its spend charged, until its expiry or `action cancel`.
"""A device's only store is restored on a new machine while the gate holds its action. The effect of the later commit
stays pending until its expiry.

The control restores it on the same machine.
"""

import shutil

from common import IS_CONTROL, Device, require, run_scenario


def restore_during_hold(cluster):
    cluster.start_nodes()
    cluster.create_household()
    laptop, phone = cluster.join_device("laptop"), cluster.join_device("phone")
    backup = shutil.copytree(laptop.directory, cluster.root / "backup")
    handler = ("--exec", "true")
    action = {"request_id": "trip", "kind": "book", "executor": "device", "fresh_from": [phone.id]}
    require(laptop.submit_action(action, *handler)["reason"] == "fresh_from", "the gate does not hold the action")
    shutil.rmtree(laptop.directory)
    if not IS_CONTROL:
        shutil.rmtree(laptop.environment["XDG_STATE_HOME"])
        laptop = Device(cluster, "new-laptop")
    shutil.copytree(backup, laptop.directory)
    for device in (laptop, phone, laptop, laptop, laptop):
        device.run_command("sync", *handler)
    status = laptop.get_status("trip")
    require(status["state"] == "committed", "the action has not committed")
    return status["outcome"] is not None, "an outcome", status["outcome"]


run_scenario(restore_during_hold)
