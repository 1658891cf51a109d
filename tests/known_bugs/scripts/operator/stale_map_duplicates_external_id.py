"""The Raft port of a draining node is partitioned during `add-shards`, and creations with an `external_id` are retried
through that node. The control adds the shards before the partition."""

import threading
import time

from common import IS_CONTROL, Cluster, run_test

NODE, SHARD_COUNT, ROUND_COUNT, CREATION_COUNT = 13, 24, 2, 12


def test_retry(root):
    cluster = Cluster(root, zones="abc" * 4 + "a", shard_count=SHARD_COUNT).start_all()
    cluster.run_command("cluster", "drain-node", "--node", NODE)
    for round_index in range(ROUND_COUNT):
        cluster.wait_until_healthy()
        for index in range(6):
            cluster.create_household(node=NODE, external_id=f"earlier-{round_index}-{index}")
        if not IS_CONTROL:
            cluster.partition_nodes([NODE], is_raft_only=True)
        cluster.run_command("cluster", "add-shards", "--total", SHARD_COUNT * (round_index + 2))
        if IS_CONTROL:
            cluster.partition_nodes([NODE], is_raft_only=True)
        external_ids = [f"customer-{round_index}-{index}" for index in range(CREATION_COUNT)]
        households = {external_id: cluster.create_household(external_id=external_id) for external_id in external_ids}
        time.sleep(3)
        bodies = [{"name": "example", "external_id": external_id} for external_id in external_ids]
        clients = [
            threading.Thread(target=cluster.call_admin, args=(NODE, "POST", "/households", body)) for body in bodies
        ]
        for client in clients:
            client.start()
        for client in clients:
            client.join()
        cluster.heal_partition()
        cluster.wait_until_healthy()
        pairs = [
            (first, cluster.create_household(external_id=external_id)) for external_id, first in households.items()
        ]
        if duplicates := [pair for pair in pairs if pair[0] != pair[1]]:
            example = {household: cluster.inspect_household(household)["external_id"] for household in duplicates[0]}
            return (
                f"expected one household per external_id; got two for {len(duplicates)} of {CREATION_COUNT} "
                "ids in round "
                f"{round_index + 1}, such as {example}"
            )


run_test(test_retry)
