# Known issue, rank 2: A group's dependents take the gate's slots, and the group never commits.
# Needs 2 cores for 60 s.
"""Actions that depend on a group take the gate's slots, which the group needs to commit. No reconnect ends that.

The group is submitted while the device has no effect handler. The control has 100 dependents in place of 256.
"""

from common import IS_CONTROL, run_scenario, wait_until

DEPENDENT_COUNT = 100 if IS_CONTROL else 256


def count_held_actions(device):
    return len(device.call_daemon("action/list", state="held", limit=1000)["actions"])


def submit_dependents_before_handler(cluster):
    cluster.start_nodes()
    cluster.create_household()
    hub = cluster.join_device("hub")
    hub.start_daemon()
    actions = [{"request_id": name, "kind": "book", "executor": "device"} for name in ("flight", "hotel")]
    hub.call_daemon("action/submit-group", group={"group_id": "trip", "actions": actions}, offline=True)
    for index in range(DEPENDENT_COUNT):
        action = {"request_id": f"notify-{index}", "kind": "notify", "depends_on": ["hotel"]}
        hub.call_daemon("action/submit", action=action, offline=True)
    hub.call_daemon("sync")
    for _ in range(2):
        hub.stop_daemon()
        hub.start_daemon("--exec", "true")
        wait_until(lambda: count_held_actions(hub) == 0, 20)
    held_count, flight = count_held_actions(hub), hub.call_daemon("action/status", request_id="flight")
    got = f"{held_count} held after two sessions; the group is {flight['state']} ({flight['reason']})"
    return held_count == 0, "no held action", got


run_scenario(submit_dependents_before_handler)
