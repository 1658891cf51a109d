"""The archive moves away, a household gets a write and is deleted, and the archive moves back. After a cluster restore
the interim location is an empty mount point. `restore --household` exits 0 with no gap and without that write.

In the control the interim location stays mounted, and the command names it.
"""

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root)
    location, interim = cluster.create_location("backups"), cluster.create_location("interim")
    household = cluster.create_household()
    cluster.call_service(household, "put", key="first", value="confirmed")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "move-archive", "--location", interim)
    cluster.call_service(household, "put", key="second", value="confirmed")
    cluster.run("household", "delete", "--household", household, "--yes")
    cluster.run("cluster", "move-archive", "--location", location)
    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)
    if not IS_CONTROL:
        interim.rename(root / "unmounted")
        interim.mkdir()

    result = cluster.try_run("cluster", "restore", "--household", household)
    print("restore:", result)
    if result.exit_code != 0:
        require("--allow-gaps" in result.stderr, f"restore: {result}")
        if not IS_CONTROL:
            (root / "unmounted").replace(interim)
        cluster.run("cluster", "restore", "--household", household, "--location", interim)
    check_equal(cluster.get_values(household, "second"), ["confirmed"], "the write before the deletion")


run_script(run_scenario)
