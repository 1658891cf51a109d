"""One damaged data object keeps the intact households of its shard, and the cluster, from ever being restored.

Trigger: one flipped bit in one household's data object, which all three backups share. The control leaves it out.
"""

import os

from common import IS_CONTROL, Cluster, check_equal, flip_last_bit, run_script


def run_scenario(root):
    cluster = Cluster(root)
    location = cluster.create_location("backups")
    large_household, intact_household = cluster.create_household(), cluster.create_household()
    cluster.call_service(large_household, "put", key="memory", value=os.urandom(50_000).hex())
    cluster.call_service(intact_household, "put", key="rule", value="kept")
    backups = [cluster.run("cluster", "backup", "--location", location)["backup"] for _ in range(3)]
    cluster.replace_all_disks()
    if not IS_CONTROL:
        flip_last_bit(max(location.glob("homestate-v2/shards/0/data/*"), key=lambda path: path.stat().st_size))

    restore = ("cluster", "restore", "--location", location, "--allow-gaps")
    for command in (
        restore,
        (*restore, "--backup", backups[0]),
        (*restore, "--household", intact_household),
        ("household", "delete", "--household", large_household, "--yes"),
        restore,
    ):
        print(command[1], *command[4:], cluster.try_run(*command))
    check_equal(
        {
            "intact_household_status": cluster.try_call_service(intact_household, "get", key="rule")[0],
            "backup_exit_code": cluster.try_run(
                "cluster", "move-archive", "--location", cluster.create_location("new")
            ).exit_code,
        },
        {"intact_household_status": 200, "backup_exit_code": 0},
        "after every documented option",
    )


run_script(run_scenario)
