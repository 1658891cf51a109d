# Known issue, rank 2: A relaying node buffers downloads without a limit.
# Needs 6 cores for 30 s.
"""Sixty devices on slow links each download one transaction of 8 MB through a load balancer, which leads them to a node
that relays their sessions. That node must stay within `admission.max_bulk_bytes`, here 32 MiB, and a margin of 150 MiB.

With `--control` the load balancer leads them to the leader.
"""

import base64
import os
import time
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, ConnectProxy, read_peak_memory_mib, run_scenario, set_admission_limit

DEVICE_COUNT = 60
LIMIT_MIB, MARGIN_MIB = 32, 150


def edit_configuration(text):
    text = set_admission_limit(text, "max_bulk_bytes", LIMIT_MIB << 20)
    return f'public_addresses = ["127.0.0.1:22000"]\n{text}'


def download_through_relay(cluster):
    cluster.start_nodes(edit_configuration=edit_configuration)
    cluster.create_household()
    node_index = (cluster.find_leader_index() + (not IS_CONTROL)) % 3
    proxy = ConnectProxy()
    proxy.target_port = 21000 + 10 * node_index
    cluster.device_environment["HOMESTATE_PROXY"] = proxy.url
    with ThreadPoolExecutor(4) as executor:
        phones = list(executor.map(lambda index: cluster.join_device(f"phone-{index}"), range(DEVICE_COUNT)))
    values = [base64.b64encode(os.urandom(100_000)).decode() for _ in range(80)]
    cluster.call_service("write", writes=[{"key": f"photo/{n}", "value_base64": v} for n, v in enumerate(values)])
    time.sleep(2)
    pid, proxy.download_bytes_per_s = cluster.nodes[node_index]["pid"], 32_000
    initial_mib = read_peak_memory_mib(pid)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda phone: phone.start_daemon(), phones))
    time.sleep(15)
    growth_mib = read_peak_memory_mib(pid) - initial_mib
    charged_mib, relayed_count = (
        cluster.read_metric(node_index, name) for name in ("bulk_bytes", "proxied_connections")
    )
    got = (
        f"{growth_mib} MiB, with {charged_mib / 2**20:.0f} MiB in "
        f"homestate_bulk_bytes and {relayed_count:.0f} relayed sessions"
    )
    return growth_mib <= LIMIT_MIB + MARGIN_MIB, f"a growth of at most {LIMIT_MIB + MARGIN_MIB} MiB", got


run_scenario(download_through_relay)
