"""A deleted value must leave a node's files within 7 days, also if that node's clock was once ahead. Needs faketime."""

import base64
import contextlib
import os
import signal
import subprocess
import time

from common import IS_CONTROL, create_cluster, require, run_main, wait_until

SECRET = os.urandom(200)


def build_clock_env(offset_days):
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    return {"LD_PRELOAD": library, "FAKETIME": f"+{offset_days}d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def test():
    with create_cluster() as cluster:

        def restart_node(node, offset_days):
            node.stop(signal.SIGTERM)
            node.start(build_clock_env(offset_days))
            require(
                wait_until(cluster.is_healthy, 60), f"the cluster is not healthy after the restart of node {node.id}"
            )

        def read_file(path):
            with contextlib.suppress(FileNotFoundError):
                return path.read_bytes()
            return b""

        def list_holders():
            return [
                node.id
                for node in cluster.nodes
                if any(SECRET in read_file(path) for path in node.data_directory.glob("storage/households/*/*"))
            ]

        cluster.start()
        restart_node(cluster.nodes[0], 0 if IS_CONTROL else 365)
        household = cluster.create_household()
        time.sleep(1)
        restart_node(cluster.nodes[0], 0)
        cluster.call(
            household, "put", {"key": "secret", "value_base64": base64.b64encode(SECRET).decode(), "request_id": "put"}
        )
        cluster.call(household, "delete", {"key": "secret", "request_id": "delete"})
        require(wait_until(lambda: list_holders() == [1, 2, 3], 30), "the value did not reach every node's files")
        for node in cluster.nodes:
            restart_node(node, 30)
        wait_until(lambda: not list_holders(), 40, 1)
        return not list_holders(), "no node to hold the value 30 days after its deletion", f"nodes {list_holders()}"


run_main(test)
