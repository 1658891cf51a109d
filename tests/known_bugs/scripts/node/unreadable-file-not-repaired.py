"""A household file that the leader's disk cannot read (EIO) must not make the household unavailable. Needs strace."""

import os
import subprocess
import time

from common import IS_CONTROL, create_cluster, generate_base64, require, run_main, wait_until


def test():
    with create_cluster() as cluster:
        cluster.start()
        household = cluster.create_household()
        for index in range(5):
            cluster.call(household, "put", {"key": f"photo/{index}", "value_base64": generate_base64(100_000)})
        time.sleep(8)
        # A restart empties the read caches.
        for node in cluster.nodes:
            node.stop()
        cluster.start()
        time.sleep(4)
        leader = cluster.find_leader(household)
        path = max(
            leader.data_directory.glob(f"storage/households/{household}.*/*.log"), key=lambda path: path.stat().st_size
        )
        if IS_CONTROL:
            # The same file returns wrong bytes instead of an error.
            with open(path, "r+b") as file:
                file.write(bytes(path.stat().st_size))
        else:
            calls = "read,pread64,preadv2"
            cluster.processes.append(
                subprocess.Popen(
                    [
                        "strace",
                        "-qq",
                        "-f",
                        "-o",
                        os.devnull,
                        "-p",
                        str(leader.process.pid),
                        "-P",
                        path,
                        "-e",
                        f"trace={calls}",
                        "-e",
                        f"inject={calls}:error=EIO",
                    ]
                )
            )
            time.sleep(2)
            require(cluster.processes[0].poll() is None, "strace cannot attach")

        def get_item():
            return cluster.try_call(household, "get", {"key": "photo/2"})

        is_readable = wait_until(lambda: get_item()[0] == 200, 75, 1)
        status, result = get_item()
        return (
            is_readable,
            "a repair from an intact replica, or another leader, within 75 s",
            (f"get status {status} {result.get('error', '')[-40:]!r}, healthy: {cluster.is_healthy()}"),
        )


run_main(test)
