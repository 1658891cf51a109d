"""Prefers zone a for the leaders, and adds a node to zone a that has no replica yet."""

import time

from common import IS_CONTROL, Cluster, poll_until, run_test, wait_until


def test_leaders(root):
    cluster = Cluster(root, shard_count=24).start_all()
    cluster.run_command("cluster", "prefer-leaders", "--zone", "a")

    def count_other_leaders():
        return sum(node["leader_count"] for node in cluster.get_status()["nodes"] if node["zone"] != "a")

    wait_until(lambda: count_other_leaders() == 0, 90, "all leaders in zone a")
    if not IS_CONTROL:
        cluster.run_command("cluster", "add-node", "--node", f"a=127.0.0.1:{cluster.get_port(4)}")
    time.sleep(20)
    if not poll_until(lambda: count_other_leaders() == 0, 30, interval_s=1):
        return (
            "expected 0 leaders outside zone a, whose node 1 is healthy and has every shard; got "
            f"{count_other_leaders()} of 24"
        )


run_test(test_leaders)
