"""Deletes that only the cloud's `writers` forbids put a batch into the log that no device can decode.

The household has 2,000 memories of 10 KB. An offline member deletes them in one transaction, while the owner restricts
the prefix. In the control the member deletes 1,500 of them.
"""

import json
import os

from common import IS_CONTROL, Device, run_scenario

ITEM_COUNT = 2000


def run(cluster):
    cluster.start_nodes()
    cluster.create_household()
    laptop, tablet = cluster.join_device("laptop"), cluster.join_device("tablet", member="kim", role="member")
    keys = [f"memory/{index:04}" for index in range(ITEM_COUNT)]
    laptop.run_command(
        "import", "-", stdin="".join(json.dumps({"key": key, "value": os.urandom(5000).hex()}) + "\n" for key in keys)
    )
    for device in (laptop, tablet):
        device.run_command("sync")
    tablet.start_daemon("--offline")
    tablet.call_daemon(
        "write", writes=[{"key": key, "deleted": True} for key in keys[: 1500 if IS_CONTROL else ITEM_COUNT]]
    )
    tablet.process.terminate()
    tablet.process.wait()
    laptop.set_policy({"kinds": {"*": {}}, "writers": {"memory/": {"roles": ["owner"]}}})
    tablet.run_command("sync", "--timeout", 20, exit_codes=(0, 1))
    cluster.call_service("put", key="rule/travel/red-eye", value="never")
    invite = cluster.run_command(
        "household", "invite", "--household", cluster.household, "--member", "gisela", "--role", "owner"
    )
    phone = Device(cluster, "phone")
    phone.run_command("join", "--name", "phone", invite["invite"])
    errors = {
        device.name: device.run_command("sync", "--timeout", 30, exit_codes=(0, 1)).get("error")
        for device in (laptop, tablet, phone)
    }
    receiver_count = sum(
        bool(device.run_command("get", "rule/travel/red-eye")["versions"]) for device in (laptop, tablet, phone)
    )
    return receiver_count == 3, "a later put on 3 of 3 devices", f"{receiver_count} of 3; sync errors {errors}"


run_scenario(run)
