# Known issue, rank 3: Indexed households are charged their index's inodes again.
# Not strict: it depends on when the nodes measure their disks.
# Needs 2 cores for 60 s.
"""An indexed household is charged the inodes of its index again, so creations stop far above the reserve."""

import os
import time

from common import IS_CONTROL, Cluster, create_households, mount_data_directories, require, run_test

# The reserve is 250 inodes. 105 indexed households take about 420, and each further one needs 5.
INODE_COUNT, HOUSEHOLD_COUNT = 1_000, 105


def test(root):
    cluster = Cluster(root, shard_count=1, has_tls=False)
    directories = mount_data_directories(cluster, 256, INODE_COUNT)
    cluster.start_all()
    households = create_households(cluster, HOUSEHOLD_COUNT)
    require(len(households) == HOUSEHOLD_COUNT, f"only {len(households)} households were created")
    # An erasure indexes a household at once, as the weekly erase does after 6 days.
    for household in [] if IS_CONTROL else households:
        require(cluster.call_service(1, household, "put", {"key": "note/1", "value": "1"})[0] == 200, "put failed")
        status, body = cluster.call_service(1, household, "erase", {"prefix": "note/"})
        require(status == 200, f"erase returned {status}: {body}")
    time.sleep(25)
    created_count = len(create_households(cluster, 10))
    if created_count == 10:
        return None
    free_counts = [os.statvfs(directory).f_favail for directory in directories.values()]
    require(min(free_counts) > INODE_COUNT // 4 + 50, f"the inodes are short: {free_counts}")
    return f"expected 10 more households; got {created_count}, with {free_counts} free inodes and a reserve of 250"


run_test(test)
