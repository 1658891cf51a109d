# Known issue, rank 3: A refused creation binds its external id to the full shard.
# Not strict: it depends on when the nodes measure their disks.
"""A creation that a full shard refuses binds its external id to that shard, so each retry fails while others have
room.
"""

import time

from common import IS_CONTROL, Cluster, mount_data_directories, run_test, set_free_mib

SHARD_COUNT, CUSTOMER_COUNT, RETRY_COUNT = 6, 30, 25


def test(root):
    cluster = Cluster(root, zones="abcabc", shard_count=SHARD_COUNT, has_tls=False)
    directories = mount_data_directories(cluster, 128, 20_000)
    cluster.start_all()
    # Two voters of the last shard have less than half of the reserve of 32 MiB.
    shard_nodes = [set(shard["nodes"]) for shard in cluster.run_command("cluster", "list-shards")["shards"]]
    full_nodes = sorted(shard_nodes[-1])[:2]
    for node in full_nodes:
        set_free_mib(directories[node], 12)
    time.sleep(3)

    def create_customer(index):
        body = {"name": "example"} if IS_CONTROL else {"name": "example", "external_id": f"customer-{index}"}
        return any(cluster.call_admin(1, "POST", "/households", body)[0] == 200 for _ in range(RETRY_COUNT))

    refused = [index for index in range(CUSTOMER_COUNT) if not create_customer(index)]
    if not refused:
        return None
    return (
        f"expected a retry to reach a shard with room; got {RETRY_COUNT} refusals for each of the customers {refused}"
    )


run_test(test)
