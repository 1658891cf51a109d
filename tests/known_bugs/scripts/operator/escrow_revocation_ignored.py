"""Node 3, whose clock is 5 minutes behind, is partitioned during `resume-escrow`. It then receives the request of
`revoke-escrow`, and the partition heals. In the control its clock is right.
FAKETIME_LIBRARY names libfaketimeMT.so.1 if `faketime` is not on the path."""

import os
import subprocess
import threading
import time

from common import IS_CONTROL, Cluster, require, run_test, wait_until

POLICY = {"kinds": {"buy": {"consistency": "escrow", "budget": "weekly"}}}
BUDGETS = [{"name": "weekly", "limit": 80000, "currency": "EUR", "period": "week", "escrow": 24000}]


def test_revocation(root):
    library = (
        os.environ.get("FAKETIME_LIBRARY")
        or subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    )
    wrong_clock = {**os.environ, "LD_PRELOAD": library, "FAKETIME": "-5m", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    cluster = Cluster(root)
    for node in cluster.initial_nodes:
        cluster.start_node(node, env=wrong_clock if node == 3 and not IS_CONTROL else None)
    cluster.wait_until_healthy()
    device = cluster.join_device(cluster.create_household(policy=POLICY, budgets=BUDGETS), "phone")

    def get_share():
        for _ in range(2):
            device.run_command("sync")
        return device.run_command("budget", "show", "weekly")["local_share"]

    cluster.partition_nodes([3])
    cluster.run_command("cluster", "revoke-escrow")
    cluster.run_command("cluster", "resume-escrow")
    require(get_share() > 0, "the device has no share")
    threading.Timer(1, cluster.heal_partition).start()
    wait_until(
        lambda: cluster.call_admin(3, "PUT", "/cluster/escrow", {"revoked": True})[0] == 200, 30, "the revocation"
    )
    time.sleep(10)
    cluster.wait_until_healthy()
    require(cluster.get_status()["escrow_revoked"], "`cluster status` does not show the revocation")
    if share := get_share():
        return (
            f"expected a share of 0 after a confirmed revocation that `cluster status` shows; got {share} after "
            "two syncs"
        )


run_test(test_revocation)
