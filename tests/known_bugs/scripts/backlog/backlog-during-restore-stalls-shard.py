# Known issue, rank 2: A device's backlog of 2,500 commits with `writes_on_success` that arrives during a restore hold
# stalls the shard. Another household's puts time out or get 503 for some seconds.
# Not strict: it depends on the machine's speed.
# Needs 4 cores for 180 s.
"""It needs root, to mount a tmpfs of 300 MiB for each node in its own mount namespace.

The control's actions have no `writes_on_success`.
"""

import os
import shutil
import subprocess
import time

from common import IS_CONTROL, require, run_scenario, start_thread

ACTION_COUNT, THREAD_COUNT, REQUEST_ID_BYTES = 2500, 4, 250
OBSERVATION_S = int(os.environ.get("OBSERVATION_S", "60"))


def save_offline_actions(hub):
    def submit_actions(first_index):
        for index in range(first_index, ACTION_COUNT, THREAD_COUNT):
            action = {"request_id": os.urandom(REQUEST_ID_BYTES // 2).hex(), "kind": "light", "executor": "device"}
            action["writes" if IS_CONTROL else "writes_on_success"] = [{"key": f"log/{index}", "value": "on"}]
            hub.call_api("action/submit", action=action)

    hub.proxy.set_online(False)
    hub.start_daemon(max_running=8)
    for thread in [start_thread(submit_actions, index) for index in range(THREAD_COUNT)]:
        thread.join()
    require(len(hub.effects) == ACTION_COUNT, f"{len(hub.effects)} effects ran")
    hub.stop_daemon()
    hub.proxy.set_online(True)


def upload_backlog(cluster):
    cluster.start_nodes()
    cluster.start_archive()
    other_service = cluster.create_household()
    cluster.create_household()
    hub, phone = cluster.join_device("hub"), cluster.join_device("phone")
    hub.set_policy({"kinds": {"light": {"consistency": "local"}}})
    hub.run_command("sync")
    save_offline_actions(hub)
    start_node, disks = cluster.start_node, []

    def start_node_on_small_disk(node_id):
        disks.append(cluster.directory / "nodes" / str(node_id) / "data")
        disks[-1].mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300M,mode=700", "tmpfs", disks[-1]], check=True)
        start_node(node_id)

    cluster.start_node = start_node_on_small_disk
    try:
        cluster.restore_cluster()
        for device in (hub, phone):
            device.run_command("sync", "--timeout", 30, exit_codes=(0, 1))
        hub.start_daemon()
        start_time, statuses = time.monotonic(), []
        while (elapsed_s := time.monotonic() - start_time) < OBSERVATION_S:
            other_service.node_id = 1 + len(statuses) % 3
            key = f"rule/{len(statuses)}"
            statuses.append(other_service.try_api("put", request_timeout_s=5, key=key, value="aisle")[0])
            free_mib = [shutil.disk_usage(disk).free >> 20 for disk in disks]
            print(f"{elapsed_s:.0f} s: status {statuses[-1]}, free MiB {free_mib}")
            time.sleep(3)
    finally:
        for disk in disks:
            subprocess.run(["umount", "--lazy", disk], check=False)
    failure_count = sum(status != 200 for status in statuses)
    return failure_count == 0, "the other household's puts succeed", f"{failure_count} failures of {len(statuses)}"


run_scenario(upload_backlog)
