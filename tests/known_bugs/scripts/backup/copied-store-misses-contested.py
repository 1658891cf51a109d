# Known issue, rank 2: A device's store is copied, and one of the two stays offline for over 7 days with a write. If
# that write falls under a commit's reads, `contested` stays false.
"""The store that synchronizes answers for its device, which ends the commit's watch. Needs faketime.

With `--control` the copy stays offline too.
"""

import shutil

from common import IS_CONTROL, Cluster, Device, check_equal, require, run_script

DAY_S = 86400


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    laptop, phone = (cluster.join_device(household, name) for name in ("laptop", "phone"))
    copy = Device(root, "copy")
    shutil.copytree(phone.directory, copy.directory)
    copy.run("sync")
    phone.run("put", "rule/red-eye", "never")
    token = cluster.call_service(household, "list", prefix="rule/")["token"]
    action = {"request_id": "trip", "kind": "book", "executor": "none", "reads": [token]}
    require(cluster.call_service(household, "action/submit", action=action)["state"] == "committed", "the commit")
    for day in (8, 9):
        cluster.restart_at_offset(day * DAY_S, [laptop, phone, copy])
        for device in ([laptop] if IS_CONTROL else [laptop, copy]) * 3:
            device.run("put", f"note/{device.directory.name}", day)
            device.run("sync")
    for device in (phone, laptop):
        device.run("sync")
    check_equal(laptop.get_values("rule/red-eye"), ["never"], "the late rule")
    check_equal(cluster.call_service(household, "action/status", request_id="trip")["contested"], True, "contested")


run_script(run_scenario)
