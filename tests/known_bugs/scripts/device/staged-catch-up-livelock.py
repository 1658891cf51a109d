"""A new device that is connected to the cloud and to an offline hub never finishes its catch-up.

The hub has one unsent overwrite and lacks one cloud write, so each sender discards what the other has staged. Either
link alone delivers the household in about 25 s. --control connects the new device to the hub only."""

import os
import time

from common import IS_CONTROL, Proxy, Violation, generate_text, require, run_scenario, wait_until

ITEM_COUNT, BYTES_PER_S, TIMEOUT_S = 20_000, 600_000, int(os.environ.get("TIMEOUT_S", 140))


def run_test(cluster):
    hub = cluster.join_device("hub")
    hub.import_lines({"key": f"memory/{index}", "value": generate_text(1000)} for index in range(ITEM_COUNT))
    hub.run("sync")
    hub.run("put", "memory/0", "overwritten offline")
    require(cluster.call_service("put", key="rule/red-eye", value="never")[0] == 200, "the cloud's put failed")
    hub.start_daemon("--offline", "--listen", "127.0.0.1:7400")

    cloud_proxy, hub_proxy = Proxy("127.0.0.1:21000", BYTES_PER_S), Proxy("127.0.0.1:7400", BYTES_PER_S)
    watch = cluster.join_device("watch", should_sync=False)
    watch.run("cloud", "set", cloud_proxy.address)
    cloud_proxy.is_enabled = False
    watch.start_daemon("--peer", hub_proxy.address)
    wait_until(lambda: hub_proxy.byte_counts[1] > 1_000_000, 30, "the hub's first chunks")
    cloud_proxy.is_enabled = not IS_CONTROL

    deadline = time.monotonic() + TIMEOUT_S
    while not watch.call("get", key="memory/1")["versions"]:
        if time.monotonic() > deadline:
            cloud_mb, hub_mb = (proxy.byte_counts[1] // 1_000_000 for proxy in (cloud_proxy, hub_proxy))
            raise Violation(
                f"expected the 15 MB catch-up to be visible within {TIMEOUT_S} s, got no item after {cloud_mb} MB from "
                f"the cloud and {hub_mb} MB from the hub: {watch.call('status')['last_error']}"
            )
        time.sleep(0.5)


run_scenario(run_test)
