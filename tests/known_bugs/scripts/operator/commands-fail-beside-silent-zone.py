"""The two nodes of one zone, of six, are paused. Every group has a leader, so `pause-outbox` must succeed.
In the control both are killed, so that their ports refuse connections. With --drop, their packets are dropped."""

import signal
import subprocess
import sys
import time

from common import IS_CONTROL, Cluster, run_test, wait_until


def test_commands(root):
    cluster = Cluster(root, zones="aabbcc").start_all()
    for node in (1, 2):
        cluster.signal_node(node, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    if "--drop" in sys.argv:
        rules = "table ip loss {\nchain input {\ntype filter hook input priority 0;\ntcp dport 7410-7422 drop\n}\n}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    time.sleep(2)
    wait_until(lambda: cluster.call_admin(3, "GET", "/cluster")[1].get("stalled_shards") == [], 30, "new leaders")
    results = [cluster.try_command("cluster", "pause-outbox") for _ in range(3)]
    if any(exit_code for exit_code, _ in results):
        is_paused = cluster.call_admin(3, "GET", "/cluster")[1]["outbox_paused"]
        return f"expected exit code 0 three times; got {results}, and outbox_paused is {is_paused}"


run_test(test_commands)
