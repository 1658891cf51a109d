"""A household is damaged on every replica. Its shard, with its intact households, then never leaves a drained node.

The control has no damage."""

import signal
import time

from common import IS_CONTROL, Cluster, check_equal, get_shard, run_script, wait_until

MOVE_TIMEOUT_S = 45


def run_scenario(root):
    cluster = Cluster(root, node_count=4)
    damaged, intact = cluster.create_household(), cluster.create_household()
    for household in (damaged, intact):
        cluster.call_service(household, "put", key="rule", value="v" * 100)
    shard = get_shard(damaged)
    cluster.wait_until_healthy()
    drained_node = max(cluster.list_voters()[shard])
    cluster.stop_nodes(signal.SIGTERM)
    for node in cluster.node_ids:
        directory = cluster.get_node_directory(node) / "data/storage/households"
        for path in [] if IS_CONTROL else directory.glob(f"{damaged}*/*.log"):
            content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)
        cluster.start_node(node)
    wait_until(lambda: cluster.try_run("cluster", "status").exit_code == 0, 60, "a leader for each shard")
    cluster.run("cluster", "drain-node", "--node", drained_node)
    deadline = time.monotonic() + (4 if IS_CONTROL else 1) * MOVE_TIMEOUT_S
    while shard in cluster.list_replicas(drained_node) and time.monotonic() < deadline:
        time.sleep(0.5)
    check_equal(shard in cluster.list_replicas(drained_node), False, "the drained node still has the shard")


run_script(run_scenario)
