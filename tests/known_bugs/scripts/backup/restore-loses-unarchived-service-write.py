# Known issue, rank 1: If every disk is lost during an outage of the backup location of over 5 s, a restore lacks the
# cloud service's writes of that time that reached no device. So it does those of a replaced cluster's first 3 s.
"""A put that the cloud service made while the location was unreachable is lost if every disk is lost then.

No device has synchronized. The control lets the location return before the disks are lost.
"""

from common import IS_CONTROL, Cluster, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root)
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.run("cluster", "backup", "--location", location)
    (location / "homestate-v2").rename(root / "unmounted")
    cluster.call_service(household, "put", key="rule", value="confirmed")
    if not IS_CONTROL:
        cluster.stop_nodes()
    (root / "unmounted").rename(location / "homestate-v2")
    if IS_CONTROL:
        cluster.run("cluster", "backup", "--location", location)
    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)
    check_equal(cluster.get_values(household, "rule"), ["confirmed"], "the restored item")


run_script(run_scenario)
