# Known issue, rank 1: If the only surviving node and the cluster directory both missed the first backup, `restore
# --stalled-shards` without `--location` loses archived writes.
"""Node 3 is down during the cluster's first backup, which runs from another copy of the cluster directory. Nodes 1
and 2 lose their disks, and `restore --stalled-shards` loses an archived write.

In the control the directory has the record of the archive.
"""

from common import IS_CONTROL, Cluster, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root)
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.call_service(household, "put", key="rule", value="old")
    cluster.wait_until_healthy()
    cluster.stop_node(3)
    cluster.call_service(household, "put", key="rule", value="new", request_id="new")
    cluster.run("cluster", "backup", "--location", location)
    if not IS_CONTROL:
        (cluster.directory / "archive.json").unlink()
    cluster.lose_quorum()
    if cluster.try_run("cluster", "restore", "--stalled-shards").exit_code != 0:
        cluster.run("cluster", "restore", "--stalled-shards", "--location", location)
    check_equal(cluster.get_values(household, "rule"), ["new"], "the restored item")


run_script(run_scenario)
