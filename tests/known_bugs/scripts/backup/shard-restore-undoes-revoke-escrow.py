"""`restore --stalled-shards` undoes an archived `revoke-escrow` and `pause-outbox` that the surviving node missed.

Trigger: the surviving node was down during those commands. In the control it stops just after them.
"""

import signal
import time

from common import IS_CONTROL, Cluster, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root)
    location = cluster.create_location("backups")
    cluster.create_household()
    cluster.run("cluster", "backup", "--location", location)
    if not IS_CONTROL:
        cluster.stop_node(3, signal.SIGTERM)
    cluster.run("cluster", "revoke-escrow")
    cluster.run("cluster", "pause-outbox")
    time.sleep(2)
    cluster.stop_node(3, signal.SIGTERM)
    cluster.run("cluster", "backup", "--location", location)

    cluster.lose_quorum()
    cluster.run("cluster", "restore", "--stalled-shards")
    status = cluster.get_status()
    check_equal(
        {name: status[name] for name in ("escrow_revoked", "outbox_paused")},
        {"escrow_revoked": True, "outbox_paused": True},
        "the settings after the shard restore",
    )


run_script(run_scenario)
