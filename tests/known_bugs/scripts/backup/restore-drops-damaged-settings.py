"""A damaged settings object passes `verify-backup`, and the restore then undoes `revoke-escrow` and `pause-outbox`.

Trigger: one flipped bit in `homestate-v2/settings/*`. The control leaves it out.
"""

import time

from common import IS_CONTROL, Cluster, check_equal, flip_last_bit, require, run_script


def run_scenario(root):
    cluster = Cluster(root)
    location = cluster.create_location("backups")
    cluster.create_household()
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "revoke-escrow")
    cluster.run("cluster", "pause-outbox")
    time.sleep(5)
    if not IS_CONTROL:
        flip_last_bit(max((location / "homestate-v2/settings").iterdir()))
    verification = cluster.try_run("cluster", "verify-backup", "--location", location)
    cluster.replace_all_disks()
    restore = cluster.try_run("cluster", "restore", "--location", location)
    print(f"verify-backup: {verification}\nrestore: {restore}")
    if restore.exit_code != 0:
        require(not IS_CONTROL, "the restore succeeded")
        check_equal(verification.exit_code, 1, "the exit code of verify-backup before a failed restore")
        return
    status = cluster.get_status()
    check_equal(
        {name: status[name] for name in ("escrow_revoked", "outbox_paused")},
        {"escrow_revoked": True, "outbox_paused": True},
        "the settings after a restore that exited 0",
    )


run_script(run_scenario)
