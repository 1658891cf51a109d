# Known issue, rank 1: Two clusters also confirm writes if that first standby was discarded without `stop-archive`.
"""A standby is restored from the second location and discarded, and the original continues with `move-archive`. In a
later outage of the original an empty standby is restored from there again, with the current `archive.json`. That leaves
no record for the original, which then starts, reads every location, and confirms writes beside the standby.

The control omits the first restore.
"""

import shutil

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster, standby = Cluster(root), Cluster(root, "standby", 22000)
    household = cluster.create_household()
    first, second, archive = map(cluster.create_location, ("first", "second", "archive"))
    for location in (first, second):
        cluster.run("cluster", "backup", "--location", location)
    if not IS_CONTROL:
        cluster.stop_nodes()
        standby.run("cluster", "restore", "--location", second)
        standby.replace_all_disks()
        cluster.start_nodes()
        result = cluster.try_run("cluster", "backup", "--location", first)
        require("has replaced this cluster" in result.stdout, f"the cluster is fenced: {result}")
    cluster.run("cluster", "move-archive", "--location", archive)

    cluster.stop_nodes()
    shutil.copy(cluster.directory / "archive.json", standby.directory)
    print("restore:", standby.run("cluster", "restore", "--location", second, "--allow-gaps"))
    print("records at the archive:", len(list(archive.rglob("restore-locations/*"))))
    standby.call_service(household, "put", key="rule", value="standby")
    cluster.start_nodes()
    result = cluster.try_run("cluster", "backup", "--location", archive)
    print("backup of the replaced cluster:", result)
    status, _ = cluster.try_call_service(household, "put", key="rule", value="original")
    check_equal(status, 503, "the status of a write to the replaced cluster")


run_script(run_scenario)
