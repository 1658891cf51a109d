"""Moves node 1 as docs/operations.md says. Its former host then starts the service again, as after a reboot, and a
partition separates that host and node 2 from the new host and node 3. In the control the former host stays stopped."""

import shutil
import signal
import threading
import time

from common import IS_CONTROL, Cluster, poll_until, require, run_test

FORMER_HOST, SHARD_COUNT = 9, 6
POLICY = {"kinds": {"book": {"consistency": "gated"}}}


def test_move(root):
    cluster = Cluster(root, shard_count=SHARD_COUNT).start_all()
    households = [
        cluster.create_household(household=f"{shard}-00000000000000aa", policy=POLICY) for shard in range(SHARD_COUNT)
    ]
    cluster.stop_node(1, signal.SIGTERM)
    shutil.copytree(cluster.get_node_directory(1), cluster.get_node_directory(FORMER_HOST))
    cluster.ports = {FORMER_HOST: cluster.get_port(1), 1: 8010}
    cluster.run_command("cluster", "reissue-node", "--node", 1, "--host", "127.0.0.1:8010")
    cluster.start_node(1)
    cluster.wait_until_healthy()
    if not IS_CONTROL:
        cluster.start_node(FORMER_HOST)
    time.sleep(15)
    print("healthy before the partition:", cluster.get_status().get("healthy"))
    cluster.partition_nodes([FORMER_HOST, 2], [1, 3])
    time.sleep(10)
    confirmed_writes, commits = [], []

    def send_requests(node, household):
        if cluster.call_service(node, household, "put", {"key": f"through-node-{node}", "value": "1"})[0] == 200:
            confirmed_writes.append((household, f"through-node-{node}"))
        action = {"request_id": f"through-node-{node}", "kind": "book", "idempotency_key": "trip-17"}
        status, body = cluster.call_service(node, household, "action/submit", {"action": action})
        if status == 200 and body["state"] == "committed":
            commits.append(household)

    clients = [
        threading.Thread(target=send_requests, args=(node, household)) for node in (2, 3) for household in households
    ]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    if not IS_CONTROL:
        cluster.stop_node(FORMER_HOST)
    cluster.heal_partition()
    time.sleep(5)
    poll_until(lambda: cluster.get_status().get("healthy"), 40)
    require(confirmed_writes, "no write was confirmed during the partition")
    reads = [cluster.call_service(3, household, "get", {"key": key}) for household, key in confirmed_writes]
    lost_count = sum(status == 200 and not body["versions"] for status, body in reads)
    duplicate_count = len(commits) - len(set(commits))
    print("healthy afterwards:", cluster.get_status().get("healthy"))
    if lost_count or duplicate_count:
        return (
            f"expected every confirmed write, and one commit per idempotency_key; got {lost_count} of "
            f"{len(confirmed_writes)} "
            f"confirmed writes lost, and two commits in {duplicate_count} of {SHARD_COUNT} households"
        )


run_test(test_move)
