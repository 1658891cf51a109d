# Known issue, rank 2: Slow uploads take memory without a bound.
# Needs 6 cores for 30 s.
"""Sixty connected devices each import 7 MB, and their links slow down just before the end of the upload. The node's
memory must stay within `admission.max_bulk_bytes`, here 32 MiB, and a margin of 100 MiB.

With `--control` the imports have 100 KB.
"""

import base64
import json
import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, Cluster, ConnectProxy, Violation, get_memory_mib, require, run_script

DEVICE_COUNT = 60
LIMIT_MIB = 32


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    cluster.stop_nodes(signal.SIGTERM)
    path = cluster.get_node_directory(1) / "node.toml"
    admission_section = r"(?s)(\[admission\].*?max_bulk_bytes = )\d+"
    text, count = re.subn(admission_section, rf"\g<1>{LIMIT_MIB << 20}", path.read_text())
    require(count == 1, "node.toml has admission.max_bulk_bytes")
    path.write_text(text)
    cluster.start_nodes()
    value_bytes = 10_000 if IS_CONTROL else 1_000_000
    proxy = ConnectProxy()
    proxy.max_upload_bytes = 6 * value_bytes
    values = [base64.b64encode(os.urandom(value_bytes)).decode() for _ in range(7)]
    lines = [json.dumps({"key": f"photo/{index}", "value_base64": value}) for index, value in enumerate(values)]
    (root / "photos").write_text("\n".join(lines))

    def start_device(index):
        device = cluster.join_device(cluster.create_household(), f"phone-{index}")
        device.env.update(HOMESTATE_PROXY=proxy.url, TOKIO_WORKER_THREADS="2")
        device.start_daemon()
        device.run("sync")
        return device

    with ThreadPoolExecutor(4) as executor:
        devices = list(executor.map(start_device, range(DEVICE_COUNT)))
        baseline_mib = get_memory_mib(cluster.processes[1])
        list(executor.map(lambda device: device.run("import", root / "photos"), devices))
    time.sleep(10)
    added_mib = get_memory_mib(cluster.processes[1], "VmHWM") - baseline_mib
    print(f"{proxy.limited_count} slow uploads, {added_mib} MiB")
    if added_mib > LIMIT_MIB + 100:
        raise Violation(f"expected at most {LIMIT_MIB + 100} MiB more memory, got {added_mib} MiB")


run_script(run_scenario)
