"""The concurrent write of a copy does not contest a local commit that precedes the copy's first sync.

The control synchronizes both stores before the commit.
"""

import shutil

from common import IS_CONTROL, Device, require, run_scenario


def write_on_new_copy(cluster):
    cluster.start_nodes()
    cluster.create_household()
    original, copy = cluster.join_device("original"), Device(cluster, "copy")
    original.set_policy({"kinds": {"timer": {"consistency": "local"}}})
    original.run_command("sync")
    shutil.copytree(original.directory, copy.directory)
    for store in (copy, original, copy) if IS_CONTROL else ():
        store.run_command("sync")
    action = {"request_id": "wake", "kind": "timer", "reads": [original.run_command("list", "rule/")["token"]]}
    require(original.submit_action(action, "--offline")["state"] == "committed", "the action has not committed")
    copy.run_command("put", "rule/alarm", "8:00")
    for store in (copy, original, copy, original):
        store.run_command("sync")
    is_contested = original.get_status("wake")["contested"]
    return is_contested, "contested True", f"contested {is_contested}"


run_scenario(write_on_new_copy)
