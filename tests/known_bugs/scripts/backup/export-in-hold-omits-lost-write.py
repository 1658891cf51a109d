"""A restore loses a phone's confirmed write, and the hold awaits that phone. An export after the write's commit
must have it, or fail. In the control the phone reports before the export."""

import time

from common import IS_CONTROL, Cluster, check_equal, get_time_ms, require, run_script


def check_export(root):
    cluster = Cluster(root)
    location, household = cluster.create_location("backups"), cluster.create_household()
    phone = cluster.join_device(household, "phone")
    cluster.run("cluster", "backup", "--location", location)
    cluster.call_service(household, "put", key="rule", value="old")
    phone.run("sync")
    time.sleep(3)
    unmounted = location.rename(root / "unmounted")
    location.touch()
    phone.run("put", "rule", "new")
    phone.run("sync")
    require(cluster.get_values(household, "rule") == ["new"], "the cloud has committed the write")
    time.sleep(1)
    time_ms = get_time_ms()
    time.sleep(1)

    cluster.stop_nodes()
    location.unlink()
    unmounted.rename(location)
    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)
    if IS_CONTROL:
        phone.run("sync")
    if (items := cluster.export_items(household, time_ms)) is not None:
        check_equal(items, {"rule": "new"}, "the export of a time after the commit")


run_script(check_export)
