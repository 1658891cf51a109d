"""The write of a device whose store was once copied sets `contested` for a commit that it had received from a peer.

In the control the store is not copied.
"""

import shutil

from common import IS_CONTROL, Device, require, run_scenario


def change_rule_on_copied_device(cluster):
    cluster.start_nodes()
    cluster.create_household()
    phone, hub = cluster.join_device("phone"), cluster.join_device("hub")
    if not IS_CONTROL:
        copy = Device(cluster, "copy")
        shutil.copytree(hub.directory, copy.directory)
        copy.run_command("sync")
    phone.set_policy({"kinds": {"set_timer": {"consistency": "local"}}})
    for device in (phone, hub, phone):
        device.run_command("sync")
    action = {"request_id": "timer", "kind": "set_timer", "reads": [phone.run_command("list", "rule/")["token"]]}
    require(phone.submit_action(action, "--offline")["state"] == "committed", "the timer did not commit")
    phone.start_daemon("--offline", "--listen", "127.0.0.1:0")
    hub.run_command("sync", "--peer", phone.daemon["listen_address"])
    phone.process.terminate()
    phone.process.wait()
    require(hub.get_status("timer")["state"] == "committed", "the hub lacks the commit")
    hub.run_command("put", "rule/quiet", "21:00")
    for device in (hub, phone):
        device.run_command("sync")
    is_contested = phone.get_status("timer")["contested"]
    return not is_contested, "contested False", f"contested {is_contested}"


run_scenario(change_rule_on_copied_device)
