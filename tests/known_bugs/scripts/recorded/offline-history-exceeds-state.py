# Known issue, rank 3: An offline device keeps every overwritten value.
# Needs 2 cores for 90 s.
"""An offline hub overwrites one item of 20 KB 5,000 times, and compacts. Its store must stay below 50 MB.

With `--control` it synchronizes before it compacts.
"""

import base64
import os

from common import IS_CONTROL, Cluster, Violation, run_script

MAX_STORE_MB = 50


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    hub = cluster.join_device(cluster.create_household(), "hub")
    hub.start_daemon("--offline")
    for _ in range(5000):
        hub.call_daemon(
            "put", key="memory/summary", value_base64=base64.b64encode(os.urandom(20_000)).decode(), overwrite=True
        )
    hub.stop_daemon()
    if IS_CONTROL:
        hub.run("sync", "--timeout", 120)
    hub.run("compact")
    store_mb = sum(path.stat().st_size for path in hub.directory.rglob("*") if path.is_file()) // 10**6
    if store_mb > MAX_STORE_MB:
        raise Violation(f"expected at most {MAX_STORE_MB} MB for 20 KB of state, got {store_mb} MB")


run_script(run_scenario)
