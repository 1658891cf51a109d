"""All six nodes stop for 2 hours, and one does not return. One of the others has a clock that stood still and is then
corrected. In the control all six return. Needs faketime."""

import os
import subprocess
import time

from common import IS_CONTROL, Cluster, poll_until, run_test, wait_until

DOWNTIME_S = 7200


def test_clock_correction(root):
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    env = {
        **os.environ,
        "LD_PRELOAD": library,
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    cluster = Cluster(root, zones="abcabc", shard_count=24).start_all()
    replica = min(cluster.call_admin(1, "GET", "/node")[1]["replicas"], key=lambda replica: replica["shard"])
    voters = replica["voters"]
    household = cluster.create_household(
        household=f"{replica['shard']}-00000000000000aa", policy={"kinds": {"book": {}}}
    )
    slow_nodes = voters[:1]

    def set_clock(node, offset_s):
        (root / "clock.new").write_text(f"+{offset_s}")
        (root / "clock.new").rename(root / f"clock{node}")

    def start_nodes(nodes):
        for node in nodes:
            set_clock(node, 0 if node in slow_nodes else DOWNTIME_S)
            cluster.start_node(node, env={**env, "FAKETIME_TIMESTAMP_FILE": str(root / f"clock{node}")})

    def measure_lag_s():
        wait_until(
            lambda: cluster.call_service(voters[0], household, "put", {"key": "key", "value": "text"})[0] == 200,
            30,
            "put",
        )
        item = wait_until(
            lambda: cluster.call_service(voters[0], household, "get", {"key": "key"})[1].get("versions"), 30, "get"
        )
        return time.time() + DOWNTIME_S - max(version["timestamp_ms"] for version in item) / 1000

    for node in cluster.initial_nodes:
        cluster.stop_node(node)
    start_nodes(voters)
    measure_lag_s()
    start_nodes([node for node in cluster.initial_nodes if node not in voters][: 3 if IS_CONTROL else 2])
    time.sleep(8)
    measure_lag_s()
    for node in slow_nodes:
        set_clock(node, DOWNTIME_S)

    def submit_action():
        return cluster.call_service(
            voters[1], household, "action/submit", {"action": {"request_id": "flight", "kind": "book"}}
        )

    if not poll_until(lambda: submit_action()[0] == 200, 20, 1):
        return (
            f"expected a commit 20 s after the clock's correction; got {submit_action()}, and a lag of "
            f"{measure_lag_s():.0f} s"
        )


run_test(test_clock_correction)
