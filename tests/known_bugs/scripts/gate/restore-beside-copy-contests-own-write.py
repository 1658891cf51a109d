"""A restored store that coexists with a copy sets `contested` for its own write that followed a local commit.

The control takes the backup after that write.
"""

import shutil

from common import IS_CONTROL, Device, require, run_scenario


def restore_beside_copy(cluster):
    cluster.start_nodes()
    cluster.create_household()
    original, copy = cluster.join_device("original"), Device(cluster, "copy")
    original.set_policy({"kinds": {"timer": {"consistency": "local"}}})
    original.run_command("sync")
    shutil.copytree(original.directory, copy.directory)
    for store in (copy, original, copy):
        store.run_command("sync")
    action = {"request_id": "wake", "kind": "timer", "reads": [original.run_command("list", "rule/")["token"]]}
    require(original.submit_action(action, "--offline")["state"] == "committed", "the action has not committed")
    backup = cluster.root / "backup"
    if not IS_CONTROL:
        shutil.copytree(original.directory, backup)
    original.run_command("put", "rule/alarm", "8:00")
    if IS_CONTROL:
        shutil.copytree(original.directory, backup)
    original.run_command("sync")
    shutil.rmtree(original.directory)
    shutil.copytree(backup, original.directory)
    for _ in range(3):
        original.run_command("sync")
    is_contested = original.get_status("wake")["contested"]
    return not is_contested, "contested False", f"contested {is_contested}"


run_scenario(restore_beside_copy)
