# Known issue, rank 3: After a new write during a restore hold, `household export --at` refuses the last state before
# the restore.
"""After a restore, `household export --at` refuses every time between a household's last write and that restore, if a
device uploads a new write during the hold. In the control the device writes after the hold."""

import time

from common import IS_CONTROL, Cluster, check_equal, get_time_ms, run_script


def run_scenario(root):
    cluster = Cluster(root)
    location, household = cluster.create_location("backups"), cluster.create_household()
    phone, laptop = cluster.join_device(household, "phone"), cluster.join_device(household, "laptop")
    cluster.run("cluster", "backup", "--location", location)
    cluster.call_service(household, "put", key="rule", value="before")
    for device in (phone, laptop):
        device.run("sync")
    time.sleep(3)
    time_ms = get_time_ms()
    time.sleep(3)

    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)
    if IS_CONTROL:
        for device in (phone, laptop):
            device.run("sync")
    phone.run("put", "rule", "after")
    for device in (phone, laptop, phone):
        device.run("sync")
    check_equal(cluster.get_values(household, "rule"), ["after"], "the current item")
    time.sleep(2)
    check_equal(cluster.export_items(household, time_ms), {"rule": "before"}, "the export from before the restore")


run_script(run_scenario)
