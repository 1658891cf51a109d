# Known issue, rank 2: Forty slow downloads make an idle node refuse other households' catch-ups.
# Not strict: it depends on timing.
# Needs 4 cores for 90 s.
"""Forty devices on slow links each download one transaction of 8 MB. The idle node then refuses every other catch-up.

Each is in a household of its own, on a link of 256 kbit/s. The control has ten.
"""

import base64
import os
import time

from common import IS_CONTROL, ConnectProxy, run_scenario

SLOW_DEVICE_COUNT = 10 if IS_CONTROL else 40
SYNC_TIMEOUT_S = 30


def download_on_slow_links(cluster):
    cluster.start_nodes()
    proxy, phones = ConnectProxy(download_bytes_per_s=32_000), []
    values = [base64.b64encode(os.urandom(100_000)).decode() for _ in range(80)]
    for index in range(SLOW_DEVICE_COUNT):
        cluster.create_household()
        phones.append(cluster.join_device(f"phone-{index}"))
        cluster.call_service("write", writes=[{"key": f"photo/{n}", "value_base64": v} for n, v in enumerate(values)])
    cluster.create_household()
    laptop = cluster.join_device("laptop")
    cluster.call_service("write", writes=[{"key": f"rule/{index}", "value": "x"} for index in range(3000)])
    for phone in phones:
        phone.environment["HOMESTATE_PROXY"] = proxy.url
        phone.start_daemon()
    time.sleep(3)
    report = laptop.run_command("sync", "--timeout", SYNC_TIMEOUT_S, exit_codes=(0, 1))
    expected = f"another household's sync of 3,000 small writes within {SYNC_TIMEOUT_S} s"
    return report.get("complete"), expected, report.get("error", "a complete sync")


run_scenario(download_on_slow_links)
