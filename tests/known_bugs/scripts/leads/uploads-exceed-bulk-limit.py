# Known issue, rank 3: Online devices that upload faster than a node commits make it hold more than
# `admission.max_bulk_bytes`.
"""Devices that are already online upload 1 MB each to a node with a slow disk, which holds more than twice its
`admission.max_bulk_bytes`. In the control only one of them uploads."""

import base64
import os
import re

from common import IS_CONTROL, OPENER, Cluster, call_daemon, check_equal, require, run_script, wait_until

DEVICE_COUNT, MAX_BULK_BYTES, SYNC_DELAY_MS = 16, 3 << 20, 1000


def read_metric(cluster, name):
    with OPENER.open(f"http://127.0.0.1:{cluster.base_port + 1}/metrics", timeout=30) as reply:
        return float(re.search(rf"^homestate_{name} (\S+)", reply.read().decode(), re.M)[1])


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    cluster.stop_nodes()
    path = cluster.get_node_directory(1) / "node.toml"
    text, default = path.read_text(), f"max_bulk_bytes = {256 << 20}"
    require(text.count(default) == 1, f"node.toml has {default}")
    text = text.replace(default, f"max_bulk_bytes = {MAX_BULK_BYTES}")
    path.write_text(f'test_controls_file = "controls.json"\n{text}')
    cluster.start_nodes()
    household = cluster.create_household()
    endpoints = [cluster.join_device(household, f"device-{index}").start_daemon()[1] for index in range(DEVICE_COUNT)]
    wait_until(lambda: read_metric(cluster, "connections") >= DEVICE_COUNT, 60, "every device's connection")
    cluster.call_admin(1, "PUT", "node/test-controls", {"sync_delay_ms": SYNC_DELAY_MS})

    uploaders, samples = list(enumerate(endpoints[:1] if IS_CONTROL else endpoints)), []
    for index, endpoint in uploaders:
        call_daemon(endpoint, "put", key=f"photo/{index}", value_base64=base64.b64encode(os.urandom(10**6)).decode())
        call_daemon(endpoint, "put", key=f"end/{index}", value="")

    def is_finished():
        samples.append(read_metric(cluster, "bulk_bytes"))
        items = (call_daemon(endpoint, "get", key=f"end/{index}") for index, endpoint in uploaders)
        return samples[-1] > 2 * MAX_BULK_BYTES or all(item["versions"][0]["synced"] for item in items)

    wait_until(is_finished, 300, "the end of the uploads")
    check_equal(max(samples) > 2 * MAX_BULK_BYTES, False, f"{max(samples):.0f} bulk bytes exceed twice the limit")


run_script(run_scenario)
