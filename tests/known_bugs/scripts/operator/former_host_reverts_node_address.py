"""Moves node 1 as docs/operations.md says. Its former host then runs the service for 15 s, as after a reboot."""

import shutil
import signal
import time

from common import IS_CONTROL, Cluster, run_test

FORMER_HOST, SHARD_COUNT = 9, 6


def test_move(root):
    cluster = Cluster(root, shard_count=SHARD_COUNT).start_all()
    households = [cluster.create_household(household=f"{shard}-00000000000000aa") for shard in range(SHARD_COUNT)]
    cluster.stop_node(1, signal.SIGTERM)
    shutil.copytree(cluster.get_node_directory(1), cluster.get_node_directory(FORMER_HOST))
    cluster.ports = {FORMER_HOST: cluster.get_port(1), 1: 8010}
    cluster.run_command("cluster", "reissue-node", "--node", 1, "--host", "127.0.0.1:8010")
    cluster.start_node(1)
    cluster.wait_until_healthy()
    if not IS_CONTROL:
        cluster.start_node(FORMER_HOST)
        time.sleep(15)
        cluster.stop_node(FORMER_HOST, signal.SIGTERM)
    time.sleep(45)
    statuses = [cluster.call_service(2, household, "get", {"key": "k"})[0] for household in households]
    status = cluster.get_status()
    if set(statuses) != {200}:
        return (
            "expected status 200 for every household 45 s after the former host has stopped; got "
            f"{statuses} through node 2, "
            f"with healthy = {status['healthy']} and node 1 listed at {status['nodes'][0]['http_address']}"
        )


run_test(test_move)
