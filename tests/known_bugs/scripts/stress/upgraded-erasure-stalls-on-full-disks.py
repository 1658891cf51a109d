# Known issue, rank 2: An erasure of 0.4.0 has filled the nodes' disks. After the upgrade it does not end with 90 MiB
# free, although this release erases the same keys in that space.
# Not strict: it depends on how far 0.4.0 had indexed the household.
# Needs 4 cores for 280 s.
"""The household has 500,000 items with keys of 500 bytes. The control frees 400 MiB, as the upgrade procedure asks.
HOMESTATE_0_4_0 names the old binary.
"""

import base64
import os
import shutil
import subprocess
import time

import common
from common import IS_CONTROL, require, run_scenario, wait_until

NEW_BINARY, common.BINARY = common.BINARY, os.environ["HOMESTATE_0_4_0"]
ERASURE_TIMEOUT_S = 150
CONTROL_FREE_BYTES = 400 << 20
FREE_BYTES = 90 << 20


def build_random_text(length):
    return base64.urlsafe_b64encode(os.urandom(length))[:length].decode()


def move_to_small_disk(data_directory):
    os.rename(data_directory, f"{data_directory}.old")
    os.mkdir(data_directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "tmpfs", data_directory], check=True)
    subprocess.run(["cp", "-a", f"{data_directory}.old/.", data_directory], check=True)


def write_items(cluster):
    for batch in range(100):
        writes = [{"key": f"history/{batch}/{build_random_text(488)}", "value": "seen"} for _ in range(5000)]
        wait_until(lambda writes=writes: cluster.try_service("write", writes=writes)[0] == 200, 60, f"batch {batch}")


def resize_disk(data_directory, free_bytes):
    size_bytes = shutil.disk_usage(data_directory).used + free_bytes
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", data_directory], check=True)


def upgrade_during_erasure(cluster):
    cluster.start_nodes()
    cluster.create_household()
    cluster.stop_processes()
    directories = [node["data_dir"] for node in cluster.nodes]

    def list_free_mib():
        return [shutil.disk_usage(directory).free >> 20 for directory in directories]

    replies = []

    def is_erased():
        replies.append(cluster.try_service("erase", prefix="history/", request_timeout_s=20))
        return replies[-1][0] == 200

    try:
        for directory in directories:
            move_to_small_disk(directory)
        cluster.start_nodes()
        write_items(cluster)
        time.sleep(15)
        for directory in directories:
            resize_disk(directory, FREE_BYTES)
        status, _ = cluster.try_service("erase", prefix="history/", request_timeout_s=20)
        require(status != 200, "0.4.0 has completed the erasure")
        cluster.stop_processes()
        for directory in directories:
            resize_disk(directory, CONTROL_FREE_BYTES if IS_CONTROL else FREE_BYTES)
        common.BINARY = NEW_BINARY
        cluster.start_nodes()
        has_ended = wait_until(is_erased, ERASURE_TIMEOUT_S)
        got = f"{str(replies[-1])[:300]}, with {list_free_mib()} MiB free"
    finally:
        for directory in directories:
            subprocess.run(["umount", "--lazy", directory], check=False)
    return has_ended, f"the end of the repeated erasure within {ERASURE_TIMEOUT_S} s", got


run_scenario(upgrade_during_erasure)
