"""An action's writes must supersede what its caller read, also if the read was a `list`.

Two devices put one key concurrently. The cloud service lists the prefix, sees both versions, and deletes the key
through an action with `accept_conflicts`. A device then overwrites another such key. --control reads with `get`
instead."""

import json

from common import Device, get_values, run_scenario, sync_devices


def check_superseded_versions(cluster, is_control):
    cluster.start()
    cluster.create_household()
    phone, laptop = Device(cluster, "phone"), Device(cluster, "laptop")
    for key in ("cart/milk", "rule/seat"):
        phone.run("put", key, "from phone")
        laptop.run("put", key, "from laptop")
    sync_devices(phone, laptop)

    def build_action(read, key, value):
        return {
            "request_id": "resolve-1",
            "kind": "resolve",
            "reads": [read["token"]],
            "accept_conflicts": True,
            "writes": [{"key": key, "value": value}],
        }

    read = cluster.call("get", key="cart/milk") if is_control else cluster.call("list", prefix="cart/")
    states = [cluster.call("action/submit", action=build_action(read, "cart/milk", None))["state"]]
    read = phone.run("get", "rule/seat") if is_control else phone.run("list", "rule/")
    states.append(
        phone.run("action", "submit", "-", stdin=json.dumps(build_action(read, "rule/seat", "aisle")))["state"]
    )
    if states != ["committed"] * 2:
        raise RuntimeError(f"expected two commits, got {states}")
    sync_devices(phone, laptop)
    expected = {"cart/milk": [], "rule/seat": ["aisle"]}
    values = {key: get_values(laptop.run("get", key)) for key in expected}
    return values == expected, expected, values


run_scenario(check_superseded_versions)
