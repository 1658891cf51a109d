"""Grows a cluster from one node in each of three zones to two. Zone c fails after its new node has started, and before
the other two have. The control adds only zone c's node."""

import time

from common import IS_CONTROL, Cluster, run_test

SHARD_COUNT = 24
ZONES = {1: "a", 2: "b", 3: "c", 4: "c", 5: "b", 6: "a"}


def test_expansion(root):
    cluster = Cluster(root, shard_count=SHARD_COUNT).start_all()
    households = [cluster.create_household(household=f"{shard}-00000000000000aa") for shard in range(SHARD_COUNT)]
    for node in (4,) if IS_CONTROL else (4, 5, 6):
        cluster.run_command("cluster", "add-node", "--node", f"{ZONES[node]}=127.0.0.1:{cluster.get_port(node)}")
    cluster.start_node(4)
    time.sleep(25)
    replicas = [
        replica for node in cluster.processes for replica in cluster.call_admin(node, "GET", "/node")[1]["replicas"]
    ]
    voter_zones = {
        replica["shard"]: "".join(sorted(ZONES[voter] for voter in replica["voters"]))
        for replica in replicas
        if replica["role"] == "leader"
    }
    print(
        "shards whose voters are not in three zones:",
        {shard: zones for shard, zones in voter_zones.items() if zones != "abc"},
    )
    for node in (3, 4):
        cluster.stop_node(node)
    time.sleep(10)
    stalled_shards = cluster.get_status()["stalled_shards"]
    statuses = [cluster.call_service(1, household, "get", {"key": "k"})[0] for household in households]
    if stalled_shards or set(statuses) != {200}:
        return (
            f"expected every shard to survive the loss of zone c; got stalled shards {stalled_shards}, and "
            f"{len(statuses) - statuses.count(200)} of {SHARD_COUNT} households unavailable"
        )


run_test(test_expansion)
