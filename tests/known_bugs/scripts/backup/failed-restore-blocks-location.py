"""A restore from a second location fails, and one from the archive succeeds. A backup to the second location is refused
until the cluster restores from there. That restore exits 0, but backups stay refused.

The control omits the failed restore.
"""

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root)
    cluster.create_household()
    archive, second = cluster.create_location("archive"), cluster.create_location("second")
    for location in (archive, second):
        cluster.run("cluster", "backup", "--location", location)
    cluster.replace_all_disks()
    if not IS_CONTROL:
        data_directory = second / "homestate-v2/shards/0/data"
        saved_directory = data_directory.rename(root / "saved")
        result = cluster.try_run("cluster", "restore", "--location", second)
        require("missing or damaged" in result.stdout, f"the restore fails: {result}")
        saved_directory.rename(data_directory)
    for location in (archive, second):
        cluster.run("cluster", "restore", "--location", location)
    result = cluster.try_run("cluster", "backup", "--location", second)
    require(result.exit_code == 0 or "another cluster" in result.stdout, f"the backup has no other error: {result}")
    check_equal(result.exit_code, 0, "the exit code of a backup to the location of the last restore")


run_script(run_scenario)
