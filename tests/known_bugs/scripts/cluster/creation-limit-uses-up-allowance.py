# Known issue, rank 3: A household's allowance is used up before a shortage of bytes begins.
# Not strict: it depends on when the nodes measure their disks.
"""Writes from before a shortage of bytes count against its allowance if the inodes limited creations meanwhile."""

import base64
import os
import time

from common import IS_CONTROL, Cluster, create_households, mount_data_directories, require, run_test, set_free_mib

# The reserve is 32 MiB. At 24 MiB a household may add 1 MiB, and its actions 1 MiB more.
DISK_MIB, FREE_MIB = 128, 24
INODE_COUNT = 20_000 if IS_CONTROL else 1_000


def test(root):
    cluster = Cluster(root, shard_count=1, has_tls=False)
    directories = mount_data_directories(cluster, DISK_MIB, INODE_COUNT)
    cluster.start_all()
    household = create_households(cluster, 200)[0]
    time.sleep(2)

    def put_value(key, byte_count):
        body = {"key": key, "value": base64.b64encode(os.urandom(byte_count)).decode(), "overwrite": True}
        return cluster.call_service(1, household, "put", body)

    for _ in range(40):
        require(put_value("document", 100_000)[0] == 200, "a put was refused before the shortage")
    time.sleep(7)
    for directory in directories.values():
        set_free_mib(directory, FREE_MIB)
    time.sleep(2)
    put_status, put_body = put_value("rules/flights", 10)
    action = {"request_id": "trip-1", "kind": "book_flight"}
    action_status, action_body = cluster.call_service(1, household, "action/submit", {"action": action})
    if (put_status, action_status) == (200, 200) and action_body["state"] == "committed":
        return None
    return (
        "expected the household's first put and action of the shortage to succeed; got "
        f"{put_status} {put_body} and {action_status} {action_body}"
    )


run_test(test)
