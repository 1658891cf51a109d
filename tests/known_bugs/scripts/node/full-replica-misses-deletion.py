"""A replica whose disk a household has filled must recover after `household delete`."""

import shutil
import signal
import time

from common import IS_CONTROL, create_cluster, enter_mount_namespace, generate_base64, run_main, wait_until

# The control's household fits the disk.
DISK_MIB, HOUSEHOLD_MB = 100, 30 if IS_CONTROL else 150


def test():
    enter_mount_namespace()
    with create_cluster() as cluster:
        node = cluster.nodes[2]
        cluster.mount_tmpfs(node, DISK_MIB)
        cluster.start()
        household = cluster.create_household()
        node.stop(signal.SIGTERM)
        for index in range(HOUSEHOLD_MB):
            cluster.call(
                household,
                "put",
                {"key": f"photo/{index}", "value_base64": generate_base64(10**6), "request_id": str(index)},
            )
        node.start()
        time.sleep(15)
        cluster.run("household", "delete", "--household", household, "--yes")

        def has_files():
            return any(node.data_directory.glob(f"storage/households/{household}.*"))

        is_recovered = wait_until(lambda: not has_files() and cluster.is_healthy(), 90, 2)
        return (
            is_recovered,
            "node 3 to delete the household's files and rejoin within 90 s",
            (
                f"files present: {has_files()}, {shutil.disk_usage(node.data_directory).free} bytes free, "
                f"healthy: {cluster.is_healthy()}"
            ),
        )


run_main(test)
