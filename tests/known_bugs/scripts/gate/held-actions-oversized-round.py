"""Held actions whose writes total more than 32 MiB are resumed in one Raft entry, which is rejected in every round.

The cloud service submits 32 small actions and then 6 with 6 MB of writes each, all with fresh_from: [phone]. After the
phone has synchronized with the laptop and then with the cloud, the household accepts no write. The control has 4 large
actions."""

import base64
import os
import time

from common import IS_CONTROL, require, run_scenario


def run(cluster):
    cluster.start_nodes()
    cluster.create_household()
    laptop, phone = cluster.join_device("laptop"), cluster.join_device("phone")
    held_ids = []
    for index in range(32 + (4 if IS_CONTROL else 6)):
        writes = [
            {"key": f"album/{index}/{part}", "value_base64": base64.b64encode(os.urandom(1_000_000)).decode()}
            for part in range(6 if index >= 32 else 0)
        ]
        action = {"request_id": f"album-{index}", "kind": "share_album", "writes": writes, "fresh_from": [phone.id]}
        status, body = cluster.try_service("action/submit", action=action, timeout_s=0)
        require(status in (200, 400), f"action/submit returned status {status}: {body}")
        held_ids += [action["request_id"]] if body.get("state") == "held" else []
    # Through a peer the phone learns of all waits before it reaches the cloud, and so returns them in one request.
    laptop.run_command("sync")
    laptop.start_daemon("--listen", "127.0.0.1:22000")
    phone.run_command("sync", "--peer", "127.0.0.1:22000")
    phone.run_command("sync", "--timeout", 30, exit_codes=(0, 1))
    time.sleep(5)
    laptop.run_command("put", "rule/seat", "aisle")
    sync_error = laptop.run_command("sync", "--timeout", 30, exit_codes=(0, 1)).get("error")
    put_status, put_body = cluster.try_service("put", key="rule/meal", value="vegetarian")
    held_count = sum(
        cluster.call_service("action/list")["actions"][index]["state"] == "held" for index in range(len(held_ids))
    )
    return (
        (held_count, put_status, sync_error) == (0, 200, None),
        "0 held actions, put status 200, no sync error",
        f"{held_count} held actions, put status {put_status} {put_body.get('error', '')[:200]}, laptop's "
        f"sync error: {sync_error}",
    )


run_scenario(run)
