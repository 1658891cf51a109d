"""`restore --stalled-shards` recreates a shard empty and exits 0 if `move-archive` missed it, although the old location
has it.

Trigger: `move-archive` runs after the shard's three disks are lost. In the control it runs before.
"""

from common import IS_CONTROL, METADATA_SHARD, Cluster, check_equal, get_shard, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=6, shard_count=12)
    voters = cluster.list_voters()
    shard = min(shard for shard, nodes in voters.items() if len(nodes & voters[METADATA_SHARD]) < 2)
    household = next(
        household for household in (cluster.create_household() for _ in range(200)) if get_shard(household) == shard
    )
    cluster.call_service(household, "put", key="rule", value="kept")
    cluster.run("cluster", "backup", "--location", cluster.create_location("first"))

    def move_archive():
        return cluster.try_run("cluster", "move-archive", "--location", cluster.create_location("second"))

    if IS_CONTROL:
        move_archive()
    cluster.lose_quorum(voters[shard])
    if not IS_CONTROL:
        print("move-archive:", move_archive())
    restore = cluster.try_run("cluster", "restore", "--stalled-shards")
    print("restore:", restore)
    if restore.exit_code == 0:
        check_equal(
            cluster.get_values(household, "rule"), ["kept"], "`rule` after a restore that exited 0 (None is status 404)"
        )


run_script(run_scenario)
