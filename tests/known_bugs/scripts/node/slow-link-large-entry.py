"""A transaction of 8 MB must not make healthy nodes time out when their links have a limited bandwidth. Needs tc."""

import subprocess
import threading
import time

from common import IS_CONTROL, create_cluster, generate_base64, run_main, wait_until

RATE = "100mbit"


def limit_peer_bandwidth(cluster):
    """Each direction of each node's peer port gets RATE. Device and HTTP traffic is not limited."""

    def run_tc(text):
        return subprocess.run(["tc", *text.split()], check=True)

    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000"], check=True)
    run_tc("qdisc add dev lo root handle 1: htb")
    for index, (node, field) in enumerate((node, field) for node in cluster.nodes for field in ("sport", "dport")):
        run_tc(f"class add dev lo parent 1: classid 1:{index + 1} htb rate {RATE} burst 128k quantum 65536")
        run_tc(
            f"filter add dev lo parent 1: protocol ip u32 match ip {field} {node.base_port + 2} 0xffff "
            f"flowid 1:{index + 1}"
        )


def test():
    with create_cluster(shard_count=6) as cluster:
        limit_peer_bandwidth(cluster)
        cluster.start()
        household = cluster.create_household()
        others = {other.split("-")[0]: other for other in (cluster.create_household() for _ in range(20))}
        others.pop(household.split("-")[0], None)
        latencies_s, is_stopping = [], threading.Event()

        def submit_actions(other):
            while not is_stopping.wait(0.1):
                start = time.monotonic()
                body = {"action": {"request_id": str(start), "kind": "set_timer"}}
                wait_until(lambda: cluster.try_call(other, "action/submit", body)[0] == 200, 60)
                latencies_s.append(time.monotonic() - start)

        for other in others.values():
            threading.Thread(target=submit_actions, args=(other,), daemon=True).start()
        time.sleep(5)

        def count_elections():
            return sum(node.log_path.read_text().count("elected as leader") for node in cluster.nodes)

        initial_count, failure_count = count_elections(), 0
        # 24 MB in three transactions. The control writes the same bytes as 240.
        transaction_count, write_count = (240, 1) if IS_CONTROL else (3, 80)
        for index in range(transaction_count):
            writes = [
                {"key": f"photo/{index}/{part}", "value_base64": generate_base64(100_000)}
                for part in range(write_count)
            ]
            for _ in range(10):
                if cluster.try_call(household, "write", {"writes": writes, "request_id": str(index)})[0] == 200:
                    break
                failure_count += 1
                time.sleep(1)
        time.sleep(3)
        is_stopping.set()
        election_count = count_elections() - initial_count
        return (
            election_count < 5,
            "no election, since no node or link has failed",
            (
                f"{election_count} elections, {failure_count} failed writes, and an action in another shard "
                f"took {max(latencies_s):.1f} s"
            ),
        )


run_main(test)
