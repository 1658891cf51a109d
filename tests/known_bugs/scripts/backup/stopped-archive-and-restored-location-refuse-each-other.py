# Known issue, rank 3: The archive is unmounted during a restore from a second location, and the replaced cluster later
# runs `stop-archive`. A restore then refuses each location as an outdated copy of the other.
"""A cluster is restored from a current second location while the archive is unmounted. The archive returns, and the
replaced cluster is retired with `stop-archive`. After the loss of the restored cluster, each location is refused as an
outdated copy of the other.

The control leaves out `stop-archive`.
"""

from common import IS_CONTROL, Cluster, check_equal, require, run_script, wait_until


def run_scenario(root):
    cluster, standby = Cluster(root), Cluster(root, "standby", 22000)
    household = cluster.create_household()
    archive, second = map(cluster.create_location, ("archive", "second"))
    for location in (archive, second):
        cluster.run("cluster", "backup", "--location", location)
    cluster.stop_nodes()
    unmounted = archive.rename(root / "unmounted")
    archive.mkdir()
    standby.run("cluster", "restore", "--location", second)
    unmounted.rename(archive)
    wait_until(lambda: list(archive.glob("homestate-v2/restore-locations/*")), 60, "the record at the archive")

    cluster.start_nodes()
    result = cluster.try_run("cluster", "backup", "--location", archive)
    require("has replaced this cluster" in result.stdout, f"the cluster is fenced: {result}")
    if not IS_CONTROL:
        cluster.run("cluster", "stop-archive")
    cluster.replace_all_disks()
    standby.call_service(household, "put", key="rule", value="confirmed")
    standby.stop_nodes()

    print("restore from the stopped archive:", cluster.try_run("cluster", "restore", "--location", archive))
    result = cluster.try_run("cluster", "restore", "--location", second)
    check_equal(result.exit_code, 0, f"the exit code of the restore from the current archive ({result})")


run_script(run_scenario)
