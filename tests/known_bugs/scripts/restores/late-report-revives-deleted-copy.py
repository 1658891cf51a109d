# Known issue, rank 2: A late report brings back a value whose copy was erased or overwritten.
"""A restore without the archive loses two puts of the service. After an override a leaf reports the second one. The
service then erases that value (with `--overwrite` it overwrites it), and the laptop reports. The value must not return.

With `--control` the first put, which the leaf does not subscribe to, is left out.
"""

import sys

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household, location = cluster.create_household(), cluster.create_location("backups")
    laptop, watch = (
        cluster.join_device(household, "laptop"),
        cluster.join_device(household, "watch", "--prefixes", "health/"),
    )
    cluster.call_service(household, "put", key="health/first", value="in the backup")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    if not IS_CONTROL:
        cluster.call_service(household, "put", key="rule/seat", value="aisle")
    cluster.call_service(household, "put", key="health/diagnosis", value="private")
    for device in (laptop, watch):
        device.run("sync")
    cluster.replace_all_disks()
    cluster.restore_without_archive(location)
    cluster.run("household", "override-restore-hold", "--household", household)
    watch.run("sync")
    require(cluster.get_values(household, "health/diagnosis") == ["private"], "the leaf has reported the value")
    if "--overwrite" in sys.argv:
        cluster.call_service(household, "put", key="health/diagnosis", value="corrected", overwrite=True)
    else:
        cluster.call_service(household, "erase", prefix="health/")
    expected = cluster.get_values(household, "health/diagnosis")
    laptop.run("sync")
    check_equal(cluster.get_values(household, "health/diagnosis"), expected, "the item after the laptop's report")


run_script(run_scenario)
