# Known issue, rank 2: A node at the inode limit for creations hosts no witness.
# Not strict: it depends on when the nodes measure their disks.
# Needs 2 cores for 60 s.
"""A node that only refuses further households hosts no witness, so a second node's stop during an outage stalls
shards.
"""

import os
import time

from common import IS_CONTROL, Cluster, mount_data_directories, poll_until, run_test

SHARD_COUNT = 4
INODE_COUNT = 20_000 if IS_CONTROL else 1_000


def test(root):
    cluster = Cluster(root, zones="abcd", shard_count=SHARD_COUNT, has_tls=False)
    directories = mount_data_directories(cluster, 256, INODE_COUNT)
    cluster.start_all()
    households = []
    for index in range(400):
        household = f"{index % SHARD_COUNT}-{index + 1:016x}"
        if cluster.call_admin(1, "PUT", f"/households/{household}", {"name": "example"})[0] == 200:
            households.append(household)
    time.sleep(3)
    cluster.stop_node(2)
    time.sleep(8)
    witness_count = sum(node["witness_count"] for node in cluster.get_status()["nodes"])
    cluster.stop_node(3)

    def list_stalled_households():
        body = {"key": "a", "value": "1", "overwrite": True}

        def get_status_code(household):
            return cluster.call_service(1, household, "put", body, timeout_s=3)[0]

        return [household for household in households[:SHARD_COUNT] if get_status_code(household) != 200]

    if poll_until(lambda: not list_stalled_households(), 20):
        return None
    return (
        f"expected witnesses to keep every shard writable; got {witness_count} witnesses and no write for "
        f"{list_stalled_households()}, with "
        f"{[os.statvfs(directory).f_favail for directory in directories.values()]} of {INODE_COUNT} inodes free"
    )


run_test(test)
