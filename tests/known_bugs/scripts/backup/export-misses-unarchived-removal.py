"""A restore lacks a committed write that only the phone has. The operator overrides the hold, and removes the phone
while the archive is stopped. After the hub's report, an export of a time after that commit exits 0 without the write.

In the control the archive is not stopped, and the export is refused.
"""

import time

from common import IS_CONTROL, Cluster, check_equal, get_time_ms, require, run_script


def run_scenario(root):
    cluster = Cluster(root)
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.run("cluster", "backup", "--location", location)
    phone, hub = cluster.join_device(household, "phone"), cluster.join_device(household, "hub")
    phone.run("put", "rule", "old")
    phone.run("sync")
    cluster.run("cluster", "backup", "--location", location)
    # This keeps the next write within the archive's lag.
    unmounted = location.rename(root / "unmounted")
    phone.run("put", "rule", "new")
    phone.run("sync")
    require(cluster.get_values(household, "rule") == ["new"], "the cloud has the new rule")
    time.sleep(1)
    time_ms = get_time_ms()
    cluster.replace_all_disks()
    unmounted.rename(location)

    cluster.run("cluster", "restore", "--location", location)
    cluster.run("household", "override-restore-hold", "--household", household)
    if not IS_CONTROL:
        cluster.run("cluster", "stop-archive")
    cluster.run("household", "remove-device", phone.id, "--household", household)
    cluster.run("cluster", "backup", "--location", location)
    hub.run("sync")
    # The answer waits until the hub's report is archived.
    cluster.call_service(household, "put", key="later", value="1")
    if (items := cluster.export_items(household, time_ms)) is not None:
        check_equal(items, {"rule": "new"}, "the export")


run_script(run_scenario)
