# Known issue, rank 3: A caller's write conflicts with that of its earlier action which is held and commits later.
"""The write of a caller's action conflicts with that of its earlier action, which the gate holds and commits later.

The control ends the hold before the second action.
"""

import json
import urllib.request

from common import IS_CONTROL, require, run_scenario


def submit_as_planner(device, value, **fields):
    action = {"request_id": value, "kind": "book", "writes": [{"key": "trip", "value": value}], **fields}
    headers = {"Authorization": f"Bearer {device.daemon['token']}", "Homestate-Caller": "planner"}
    url = f"http://{device.daemon['http_address']}/v1/action/submit"
    request = urllib.request.Request(url, json.dumps({"action": action}).encode(), headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120) as reply:
        return json.load(reply)


def reorder_commits(cluster):
    cluster.start_nodes()
    cluster.create_household()
    laptop, phone = cluster.join_device("laptop"), cluster.join_device("phone")
    laptop.start_daemon()
    status = submit_as_planner(laptop, "reserved", fresh_from=[phone.id])
    require(status["reason"] == "fresh_from", "the gate does not hold the first action")
    if IS_CONTROL:
        phone.run_command("sync")
    submit_as_planner(laptop, "booked")
    for device in (phone, laptop):
        device.run_command("sync")
    states = [laptop.get_status(request_id)["state"] for request_id in ("reserved", "booked")]
    require(states == ["committed"] * 2, f"the states are {states}")
    values = sorted(version["value"] for version in cluster.call_service("get", key="trip")["versions"])
    return values == ["booked"], ["booked"], values


run_scenario(reorder_commits)
