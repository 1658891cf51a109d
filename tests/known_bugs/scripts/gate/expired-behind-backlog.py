"""An action that expires while its device uploads a backlog is committed, and its webhook is sent after the expiry.

The device has 3 MB of unsent writes and an uplink of 100 KB/s. In the control the same time passes before the sync.
"""

import os
import time

from common import IS_CONTROL, ConnectProxy, WebhookTarget, require, run_scenario

EXPIRY_S = 8


def run(cluster):
    target, proxy = WebhookTarget(), ConnectProxy()
    cluster.start_nodes(webhooks={"*": target.configuration})
    cluster.create_household()
    phone = cluster.join_device("phone")
    phone.set_budget("weekly", 50000)
    for index in range(30):
        (cluster.root / "value").write_bytes(os.urandom(100_000))
        phone.run_command("put", f"photo/{index}", "--file", cluster.root / "value")
    action = {
        "request_id": "taxi-1",
        "kind": "order_taxi",
        "executor": "cloud",
        "expires_in_s": EXPIRY_S,
        "spend": {"budget": "weekly", "amount": 3000},
    }
    require(phone.submit_action(action, "--offline")["state"] == "held", "the action is not held")
    submitted_at = time.monotonic()
    phone.environment["HOMESTATE_PROXY"] = proxy.url
    if IS_CONTROL:
        time.sleep(30)
    else:
        proxy.upload_bytes_per_s = 100_000
    phone.run_command("sync", "--timeout", 120)
    require(time.monotonic() - submitted_at > EXPIRY_S + 10, "the upload ended too early")
    time.sleep(3)
    status = cluster.call_service("action/status", request_id="taxi-1")
    delays_s = [round(received_at - submitted_at, 1) for received_at, _, _ in target.requests]
    return (
        status["state"] == "refused" and not delays_s,
        f"refused (expired) and no webhook, with expires_in_s {EXPIRY_S}",
        f"{status['state']} ({status.get('reason') or status.get('outcome')}), webhooks at {delays_s} s "
        "after the submission",
    )


run_scenario(run)
