"""A shard that a location's only backup missed is restored empty, and `verify-backup` and `restore` exit 0.

Trigger: two of six nodes are down during the first backup, and the cluster is lost before they return. In the control
they stop after the backup.
"""

import time

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=6, shard_count=8)
    location, households = cluster.create_location("backups"), [cluster.create_household() for _ in range(32)]
    for household in households:
        cluster.call_service(household, "put", key="rule", value="kept")
    if IS_CONTROL:
        cluster.run("cluster", "backup", "--location", location)
    for node in cluster.find_nodes_of_data_quorum():
        cluster.stop_node(node)
    time.sleep(2)
    if not IS_CONTROL:
        backup = cluster.try_run("cluster", "backup", "--location", location)
        print("backup:", backup)
        require(backup.parse_json().get("missed_shards"), "the backup missed a shard")

    cluster.replace_all_disks()
    print("list-backups:", cluster.try_run("cluster", "list-backups", "--location", location))
    print("verify-backup:", cluster.try_run("cluster", "verify-backup", "--location", location))
    restore = cluster.try_run("cluster", "restore", "--location", location)
    print("restore:", restore)
    if restore.exit_code == 0:
        restored_count = sum(cluster.get_values(household, "rule") == ["kept"] for household in households)
        check_equal(restored_count, len(households), "the households after a restore that exited 0")


run_script(run_scenario)
