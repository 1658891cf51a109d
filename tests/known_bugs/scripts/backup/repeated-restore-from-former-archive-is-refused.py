# Known issue, rank 3: While the archive is unreadable, an interrupted restore from a second location that once held it
# needs `--allow-gaps` to run again.
"""The archive moves, and its former location stays in use as the second location. Every disk is lost and the archive
is an empty mount point. A restore from the second location fails after shard 0, and its repetition is refused.

In the control the second location has never had the archive.
"""

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, shard_count=2)
    households = {}
    while len(households) < 2:
        household = cluster.create_household()
        households[int(household.split("-")[0])] = household
    second, archive = map(cluster.create_location, ("second", "archive"))
    if not IS_CONTROL:
        cluster.run("cluster", "backup", "--location", second)
    cluster.run("cluster", "move-archive", "--location", archive)
    cluster.call_service(households[1], "put", key="rule", value="confirmed")
    cluster.run("cluster", "backup", "--location", second)
    cluster.replace_all_disks()
    archive.rename(root / "unmounted")
    archive.mkdir()

    restore = ("cluster", "restore", "--location", second, "--concurrency", 1)
    data = second / "homestate-v2/shards/1/data"
    saved = data.rename(root / "saved")
    result = cluster.try_run(*restore)
    require("missing or damaged" in result.stdout, f"the first attempt failed in shard 1: {result}")
    saved.rename(data)
    result = cluster.try_run(*restore)
    print("repeated restore:", result)
    check_equal(result.exit_code, 0, "the exit code of the repeated restore")
    check_equal(cluster.get_values(households[1], "rule"), ["confirmed"], "the restored value")


run_script(run_scenario)
