# Known issue, rank 1: A restored cluster takes another location over with `restore`, and is lost before its next write.
# A restore from a location that it had abandoned reports no gap and lacks confirmed writes.
"""A restored cluster confirms a write, takes its second location over as a refused backup advises, and is lost. A
restore from a location that an earlier cluster abandoned then reports no gap, and lacks the write.

The control does not take the location over.
"""

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    archive, abandoned, second = (cluster.create_location(name) for name in ("archive", "abandoned", "second"))
    for location in (archive, abandoned):
        cluster.run("cluster", "backup", "--location", location)
    for location in (abandoned, archive):
        cluster.replace_all_disks()
        cluster.run("cluster", "restore", "--location", location)
    for location in (archive, second):
        cluster.run("cluster", "backup", "--location", location)
    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", archive)
    cluster.call_service(household, "put", key="rule", value="confirmed")
    if not IS_CONTROL:
        cluster.run("cluster", "restore", "--location", second)

    cluster.replace_all_disks()
    result = cluster.try_run("cluster", "restore", "--location", abandoned)
    print("restore from the abandoned location:", result)
    if result.exit_code != 0:
        require("outdated copy" in result.stdout, f"the restore has no other error: {result}")
        cluster.run("cluster", "restore", "--location", archive if IS_CONTROL else second)
    check_equal(cluster.get_values(household, "rule"), ["confirmed"], "the confirmed value")


run_script(run_scenario)
