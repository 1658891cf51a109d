"""Node 1's clock is a day ahead when the operator resumes escrow. The cluster is lost later. The operator revokes
escrow on the empty cluster, restores, and revokes again. In the control every clock is right. Needs faketime."""

import os
import shutil
import subprocess
import time

from common import IS_CONTROL, Cluster, require, run_test


def test_revocation(root):
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    env = {**os.environ, "LD_PRELOAD": library, "FAKETIME": "+0" if IS_CONTROL else "+1d"}
    env.update(FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_DISABLE_SHM="1")
    cluster, location = Cluster(root, shard_count=3), root / "backups"
    for node in cluster.initial_nodes:
        cluster.start_node(node, env=env if node == 1 else None)
    cluster.wait_until_healthy()
    budget = {"name": "food", "limit": 100, "currency": "EUR", "period": "month", "escrow": 50}
    phone = cluster.join_device(cluster.create_household(budgets=[budget]), "phone")
    # Any node may take a command. With several, node 1 takes one.
    for _ in range(8):
        cluster.run_command("cluster", "revoke-escrow")
        cluster.run_command("cluster", "resume-escrow")

    def sync_share():
        phone.run_command("sync")
        time.sleep(1)
        phone.run_command("sync")
        return phone.run_command("budget", "show", "food")["local_share"]

    require(sync_share() == 50, "the phone has no share of 50")
    location.mkdir()
    cluster.run_command("cluster", "backup", "--location", location)
    for node in cluster.initial_nodes:
        cluster.stop_node(node)
        shutil.rmtree(cluster.get_node_directory(node) / "data")
    cluster.start_all()
    cluster.run_command("cluster", "revoke-escrow")
    cluster.run_command("cluster", "restore", "--location", location)
    sync_share()
    cluster.run_command("cluster", "revoke-escrow")
    if share := sync_share():
        return f"expected no share after two confirmed revocations; got {share}"


run_test(test_revocation)
