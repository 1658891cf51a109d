"""The archive is unmounted, so a cluster is restored from its older second location. It changes nothing, and backs up
to a third location. The archive returns with a later write, but a restore from there is refused as outdated.
The advised restore reports no gap, and lacks the write.

The control omits the backup to the third location.
"""

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    archive, second, third = map(cluster.create_location, ("archive", "second", "third"))
    for location in (archive, second):
        cluster.run("cluster", "backup", "--location", location)
    cluster.call_service(household, "put", key="rule", value="confirmed")
    cluster.replace_all_disks()
    saved = archive.rename(root / "unmounted")
    archive.mkdir()
    cluster.run("cluster", "restore", "--location", second)
    if not IS_CONTROL:
        cluster.run("cluster", "backup", "--location", third)
    cluster.replace_all_disks()
    archive.rmdir()
    saved.rename(archive)
    result = cluster.try_run("cluster", "restore", "--location", archive)
    print("restore from the archive:", result)
    if result.exit_code != 0:
        require("outdated copy" in result.stdout, f"the restore has no other error: {result}")
        print("the advised restore:", cluster.run("cluster", "restore", "--location", second))
    check_equal(cluster.get_values(household, "rule"), ["confirmed"], "the confirmed value")


run_script(run_scenario)
