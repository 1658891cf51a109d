"""After `restore --stalled-shards`, a node that returns undoes a later `add-shards`, whose households then get status
404.

Trigger: the surviving node missed some settings changes, and a lost node returns with its disk. In the control the
surviving node has those changes.
"""

import signal
import time
import urllib.error
import urllib.request

from common import IS_CONTROL, Cluster, check_equal, run_script, wait_until


def run_scenario(root):
    cluster = Cluster(root)
    if not IS_CONTROL:
        cluster.stop_node(3, signal.SIGTERM)
    for command in ("pause-outbox", "resume-outbox") * 10:
        cluster.run("cluster", command)
    time.sleep(2)
    cluster.stop_nodes()
    cluster.empty_disk(2)
    cluster.start_node(2)
    cluster.start_node(3)
    wait_until(lambda: cluster.get_status().get("stalled_shards"), 60, "a stalled shard")
    cluster.run("cluster", "restore", "--stalled-shards")
    cluster.run("cluster", "add-node", "--node", f"zone-1=127.0.0.1:{cluster.base_port + 30}")
    cluster.start_node(4)
    wait_until(lambda: cluster.try_run("cluster", "drain-node", "--node", 1).exit_code == 0, 60, "drain-node")
    wait_until(lambda: cluster.try_run("cluster", "add-shards", "--total", 4).exit_code == 0, 60, "add-shards")
    households = [cluster.create_household() for _ in range(12)]
    for household in households:
        cluster.call_service(household, "put", key="rule", value="kept")

    cluster.start_node(1)
    time.sleep(15)
    status = cluster.get_status()
    print(
        "status:",
        {name: status.get(name) for name in ("healthy", "shard_count")},
        "nodes:",
        [node["id"] for node in status["nodes"]],
    )
    for node in sorted(cluster.processes):
        try:
            print(
                f"node {node}'s voters:",
                {shard: replica["voters"] for shard, replica in cluster.list_replicas(node).items()},
            )
        except urllib.error.HTTPError as error:
            print(f"node {node}:", error.read())
        except OSError as error:
            print(f"node {node}:", error)
    statuses = [cluster.try_call_service(household, "get", node=3, key="rule")[0] for household in households]
    check_equal(statuses, [200] * len(households), "the status of each household's `get` after node 1 returned")


run_script(run_scenario)
