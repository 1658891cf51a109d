# Known issue, rank 2: A shortage of bytes lifts the inode limit for creations, and the inodes run out.
# Not strict: it depends on when the nodes measure their disks.
"""Once the free bytes fall below the reserve, households are created again although the inodes are short."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, Cluster, create_households, mount_data_directories, poll_until, run_test, set_free_mib

# The reserves are 32 MiB and 500 inodes.
DISK_MIB, INODE_COUNT = 128, 2_000
FREE_MIB = 40 if IS_CONTROL else 28


def test(root):
    cluster = Cluster(root, shard_count=3, has_tls=False)
    directories = mount_data_directories(cluster, DISK_MIB, INODE_COUNT)
    cluster.start_all()
    households = create_households(cluster, 400)
    time.sleep(2)
    for directory in directories.values():
        set_free_mib(directory, FREE_MIB)
    time.sleep(2)
    with ThreadPoolExecutor(4) as executor:
        extra_count = sum(map(len, executor.map(create_households, [cluster] * 4, [300] * 4)))
    if extra_count < 100:
        return None
    # A checkpoint creates the files.
    poll_until(lambda: os.statvfs(directories[1]).f_favail == 0, 60)
    time.sleep(3)
    body = {"key": "rules/flights", "value": "no red-eye", "overwrite": True}
    status, _ = cluster.call_service(1, households[0], "put", body, timeout_s=10)
    stalled_shards = cluster.get_status().get("stalled_shards")
    return (
        f"expected no creation after the refusal at {len(households)} households; got {extra_count} more, "
        f"{[os.statvfs(directory).f_favail for directory in directories.values()]} free inodes, status {status} for "
        f"a put of the first household, and stalled_shards {stalled_shards}"
    )


run_test(test)
