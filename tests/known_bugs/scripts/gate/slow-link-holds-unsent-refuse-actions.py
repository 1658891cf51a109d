"""Actions with `on_unavailable: refuse` are held 8 s after they were saved, unsent, and commit after an outage.

Trigger: a burst of 60 such actions of 30 KB on a steady uplink of 100 KB/s. In the control the uplink has no limit.
"""

import base64
import os
import socket
import time
from collections import Counter

from common import IS_CONTROL, ConnectProxy, run_scenario

ACTION_COUNT = 60
# Twice the number of actions in 128 KiB. The proxy's receive buffer takes fewer than two.
MAX_HELD_COUNT = 10


def check_refusals(cluster):
    cluster.start_nodes()
    cluster.create_household()
    hub, proxy = cluster.join_device("hub"), ConnectProxy()
    proxy.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    hub.environment["HOMESTATE_PROXY"] = proxy.url
    hub.start_daemon()
    hub.call_daemon("sync")
    proxy.upload_bytes_per_s = None if IS_CONTROL else 100_000
    request_ids = [f"send-{index}" for index in range(ACTION_COUNT)]
    for request_id in request_ids:
        writes = [{"key": request_id, "value": base64.b64encode(os.urandom(22_500)).decode()}]
        action = {"request_id": request_id, "kind": "send", "on_unavailable": "refuse", "writes": writes}
        hub.call_daemon("action/submit", action=action, offline=True)
    time.sleep(8)
    proxy.is_upload_suspended = True
    proxy.close_connections()
    hub.process.terminate()
    hub.process.wait()
    held_ids = [request_id for request_id in request_ids if hub.get_status(request_id)["state"] == "held"]
    unsent_ids = [request_id for request_id in held_ids if not cluster.call_service("get", key=request_id)["versions"]]

    del hub.environment["HOMESTATE_PROXY"]
    hub.run_command("sync")
    states = dict(Counter(hub.get_status(request_id)["state"] for request_id in unsent_ids))
    expected = f"at most {MAX_HELD_COUNT} held actions that the cloud has not received"
    return len(unsent_ids) <= MAX_HELD_COUNT, expected, f"{len(unsent_ids)}, and after the next sync {states}"


run_scenario(check_refusals)
