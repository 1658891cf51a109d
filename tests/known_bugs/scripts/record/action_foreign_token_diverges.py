"""Replicas must converge after an action whose read token names a tombstone that its device has not received.

The phone puts and deletes a key, and reads it as absent. The hub runs a `local` action with that token, which writes
the key, and syncs before the phone does. --control syncs the phone's writes to the hub before the action.
"""

import json

from common import Device, get_values, run_scenario, sync_devices

KEY = "timer/oven"


def check_convergence(cluster, is_control):
    cluster.start()
    cluster.create_household(policy={"kinds": {"set_timer": {"consistency": "local"}}})
    phone, hub = Device(cluster, "phone"), Device(cluster, "hub")
    sync_devices(phone, hub)
    phone.run("put", KEY, "10 min")
    phone.run("delete", KEY)
    token = phone.run("get", KEY)["token"]
    if is_control:
        sync_devices(phone, hub)
    action = {
        "request_id": "timer-1",
        "kind": "set_timer",
        "reads": [token],
        "writes": [{"key": KEY, "value": "20 min"}],
    }
    # A refusal, a hold and an error are all correct answers.
    hub.try_run("action", "submit", "-", "--offline", stdin=json.dumps(action))
    sync_devices(hub, phone)
    sync_devices(hub, phone)
    values = {
        "phone": get_values(phone.run("get", KEY)),
        "hub": get_values(hub.run("get", KEY)),
        "cloud": get_values(cluster.call("get", key=KEY)),
    }
    return (
        values["phone"] == values["hub"] == values["cloud"],
        "the same versions on every replica after complete syncs",
        values,
    )


run_scenario(check_convergence)
