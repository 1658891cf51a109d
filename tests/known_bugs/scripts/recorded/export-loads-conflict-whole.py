# Known issue, rank 2: An export takes 3.6 times a conflict's size in a node's memory.
# Needs 3 cores for 30 s.
"""The cloud service writes one key 300 times with one token, which leaves a conflict of 300 MB, within the default
quota. `household export` must not raise a node's memory by more than twice its budget of 256 MiB for responses.

With `--control` the values have 300 different keys.
"""

import base64
import os
import signal
import subprocess
import time

from common import BINARY, IS_CONTROL, Cluster, Violation, get_memory_mib, get_time_ms, require, run_script

MAX_ADDED_MIB = 512


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    token = cluster.call_service(household, "get", key="photo")["token"]
    for index in range(300):
        target = {"key": f"photo/{index}"} if IS_CONTROL else {"key": "photo", "replaces": token}
        cluster.call_service(household, "put", value_base64=base64.b64encode(os.urandom(1_000_000)).decode(), **target)
    cluster.run("cluster", "backup", "--location", cluster.create_location("backups"))
    cluster.stop_nodes(signal.SIGTERM)
    cluster.start_nodes()
    time.sleep(5)
    baseline_mib = get_memory_mib(cluster.processes[1], "VmHWM")
    command = [BINARY, "household", "export", "--cluster", cluster.directory, "--household", household]
    result = subprocess.run([*command, "--at", str(get_time_ms() - 2000)], stdout=subprocess.DEVNULL, timeout=200)
    require(result.returncode == 0, "the export succeeds")
    added_mib = get_memory_mib(cluster.processes[1], "VmHWM") - baseline_mib
    if added_mib > MAX_ADDED_MIB:
        raise Violation(f"expected at most {MAX_ADDED_MIB} MiB more memory on the node, got {added_mib} MiB")


run_script(run_scenario)
