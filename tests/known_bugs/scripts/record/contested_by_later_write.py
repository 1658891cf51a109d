"""A write whose author had received the commit must not set `contested`.

The laptop syncs the commit, and then edits a key that is in conflict, without a token. --control passes a token.
"""

import json

from common import Device, run_scenario, sync_devices


def check_contested_flag(cluster, is_control):
    cluster.start()
    cluster.create_household()
    phone, laptop = Device(cluster, "phone"), Device(cluster, "laptop")
    phone.run("put", "rule/seat", "aisle")
    laptop.run("put", "rule/seat", "window")
    sync_devices(phone, laptop)
    action = {
        "request_id": "trip-1",
        "kind": "book",
        "reads": [phone.run("list", "rule/")["token"]],
        "accept_conflicts": True,
    }
    phone.run("action", "submit", "-", stdin=json.dumps(action))
    sync_devices(phone, laptop)
    status = laptop.run("action", "status", "trip-1")
    if (status["state"], status["contested"]) != ("committed", False):
        raise RuntimeError(f"expected an uncontested commit on the laptop, got {status}")
    laptop.run(
        "put", "rule/seat", "middle", *(["--replaces", laptop.run("get", "rule/seat")["token"]] if is_control else [])
    )
    sync_devices(laptop, phone)
    is_contested = phone.run("action", "status", "trip-1")["contested"]
    return not is_contested, "contested False", f"contested {is_contested}"


run_scenario(check_contested_flag)
