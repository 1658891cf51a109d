# Known issue, rank 3: A few slow devices stop the pushes to a household's fast device.
# Needs 2 cores for 90 s.
"""Six devices on slow links download one transaction of 8 MB. A device on a fast link then receives no write for
long periods.

A slow link has 256 kbit/s. The control has two slow devices.
"""

import base64
import os
import time

from common import IS_CONTROL, ConnectProxy, run_scenario, wait_until

SLOW_DEVICE_COUNT = 2 if IS_CONTROL else 6
PROPAGATION_TIMEOUT_S = 10
OBSERVATION_S = 45


def download_on_slow_links(cluster):
    cluster.start_nodes()
    cluster.create_household()
    hub, proxy = cluster.join_device("hub"), ConnectProxy(download_bytes_per_s=32_000)
    phones = [cluster.join_device(f"phone-{index}") for index in range(SLOW_DEVICE_COUNT)]
    values = [base64.b64encode(os.urandom(100_000)).decode() for _ in range(83)]
    cluster.call_service("write", writes=[{"key": f"photo/{n}", "value_base64": v} for n, v in enumerate(values)])
    hub.start_daemon()
    hub.call_daemon("sync")
    for phone in phones:
        phone.environment["HOMESTATE_PROXY"] = proxy.url
        phone.start_daemon()
    deadline, longest_delay_s = time.monotonic() + OBSERVATION_S, 0
    while (start_time := time.monotonic()) < deadline:
        key = f"rule/{start_time}"
        cluster.call_service("put", key=key, value="never")
        wait_until(lambda: hub.call_daemon("get", key=key)["versions"], 60)
        longest_delay_s = max(longest_delay_s, time.monotonic() - start_time)
        time.sleep(0.5)
    expected = f"each new rule on the hub within {PROPAGATION_TIMEOUT_S} s"
    return longest_delay_s < PROPAGATION_TIMEOUT_S, expected, f"a delay of {longest_delay_s:.1f} s"


run_scenario(download_on_slow_links)
