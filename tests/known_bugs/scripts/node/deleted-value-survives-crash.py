"""A node that crashes just after an erase must still delete the files that the erase replaced. Needs faketime and
strace."""

import base64
import contextlib
import os
import signal
import subprocess
import time

from common import BINARY, IS_CONTROL, create_cluster, require, run_main, wait_until

SECRET = os.urandom(200)


def build_clock_env(offset_days):
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    return {"LD_PRELOAD": library, "FAKETIME": f"+{offset_days}d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def has_secret(path):
    with contextlib.suppress(FileNotFoundError):
        return SECRET in path.read_bytes()


def test():
    with create_cluster() as cluster:

        def find_files(node):
            return list(filter(has_secret, node.data_directory.glob("storage/households/*/*")))

        def list_holders():
            return [node.id for node in cluster.nodes if find_files(node)]

        cluster.start()
        household, crashed = cluster.create_household(), cluster.nodes[0]
        cluster.call(
            household, "put", {"key": "secret", "value_base64": base64.b64encode(SECRET).decode(), "request_id": "put"}
        )
        cluster.call(household, "delete", {"key": "secret", "request_id": "delete"})
        time.sleep(8)
        require(wait_until(lambda: list_holders() == [1, 2, 3], 30), "the value did not reach every node's files")
        if not IS_CONTROL:
            # Seven days later node 1 erases the value, and gets SIGKILL as it starts to unlink the replaced file.
            crashed.stop(signal.SIGTERM)
            variables = [f"{name}={value}" for name, value in build_clock_env(7).items()]
            result = subprocess.run(
                [
                    "timeout",
                    "40",
                    "strace",
                    "-qq",
                    "-f",
                    "-o",
                    os.devnull,
                    "-P",
                    find_files(crashed)[0],
                    "-e",
                    "trace=unlink,unlinkat",
                    "-e",
                    "inject=unlink,unlinkat:signal=KILL",
                    "env",
                    *variables,
                    BINARY,
                    "server",
                    "--config",
                    crashed.config_path,
                ],
                stderr=subprocess.DEVNULL,
            )
            require(result.returncode in (-9, 137), f"node 1 was not killed: exit code {result.returncode}")
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
            node.start(build_clock_env(30))
            require(
                wait_until(cluster.is_healthy, 60), f"the cluster is not healthy after the restart of node {node.id}"
            )
        wait_until(lambda: not list_holders(), 45, 1)
        return not list_holders(), "no node to hold the value 30 days after its deletion", f"nodes {list_holders()}"


run_main(test)
