"""A lagging replica whose data fits its disk must catch up, although the disk cannot hold two copies of the shard."""

import shutil
import signal
import time

from common import IS_CONTROL, MIB, create_cluster, enter_mount_namespace, generate_base64, run_main, wait_until

DISK_MIB, HOUSEHOLD_MB = 256, 60 if IS_CONTROL else 140


def test():
    enter_mount_namespace()
    with create_cluster() as cluster:
        lagging = cluster.nodes[2]
        for node in cluster.nodes:
            cluster.mount_tmpfs(node, DISK_MIB)
            node.set_config(retained_log_bytes=MIB)
        cluster.start()
        household = cluster.create_household()
        for index in range(HOUSEHOLD_MB):
            if index == HOUSEHOLD_MB - 4:
                lagging.stop(signal.SIGTERM)
            cluster.call(
                household,
                "put",
                {"key": f"photo/{index}", "value_base64": generate_base64(10**6), "request_id": str(index)},
            )
            time.sleep(0.2)
        time.sleep(10)

        def get_free_mib():
            return shutil.disk_usage(lagging.data_directory).free // MIB

        initial_free_mib = get_free_mib()
        lagging.start()
        is_healthy = wait_until(cluster.is_healthy, 75, 1)
        snapshot_count = sum(node.log_path.read_text().count("sending a snapshot") for node in cluster.nodes)
        return (
            is_healthy,
            f"node 3, which lacks 4 MB and has {initial_free_mib} MiB free, to catch up within 75 s",
            (
                f"healthy: {is_healthy}, {snapshot_count} snapshots sent, "
                f"{lagging.log_path.read_text().count('No space left')} ENOSPC errors"
            ),
        )


run_main(test)
