"""A store that is restored while the gate holds its action neither runs nor ends the effect of the later commit.

The control leaves out the restore.
"""

import shutil

from common import IS_CONTROL, require, run_scenario


def restore_during_hold(cluster):
    cluster.start_nodes()
    cluster.create_household()
    laptop, phone = cluster.join_device("laptop"), cluster.join_device("phone")
    backup = shutil.copytree(laptop.directory, cluster.root / "backup")
    handler = ("--exec", "true")
    action = {"request_id": "trip", "kind": "book", "executor": "device", "fresh_from": [phone.id]}
    require(laptop.submit_action(action, *handler)["reason"] == "fresh_from", "the gate does not hold the action")
    if not IS_CONTROL:
        shutil.rmtree(laptop.directory)
        shutil.copytree(backup, laptop.directory)
    for device in (laptop, phone, laptop, laptop, laptop):
        device.run_command("sync", *handler)
    status = laptop.get_status("trip")
    require(status["state"] == "committed", "the action has not committed")
    return status["outcome"] is not None, "an outcome", status["outcome"]


run_scenario(restore_during_hold)
