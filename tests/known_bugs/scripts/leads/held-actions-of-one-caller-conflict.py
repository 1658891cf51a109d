"""Two held actions of one caller that write one key leave it in conflict.

Trigger: both are submitted while the cloud is down. In the control the cloud is up.
"""

from common import IS_CONTROL, Cluster, call_daemon, check_equal, run_script, wait_until


def run_scenario(root):
    cluster = Cluster(root)
    phone = cluster.join_device(cluster.create_household(), "phone")
    _, endpoint = phone.start_daemon()
    if not IS_CONTROL:
        cluster.stop_nodes()
    for value in ("reserved", "booked"):
        action = {"request_id": value, "kind": "book", "writes": [{"key": "trip", "value": value}]}
        call_daemon(endpoint, "action/submit", {"Homestate-Caller": "planner"}, action=action, timeout_s=2)
    if not IS_CONTROL:
        cluster.start_nodes()
    phone.run("sync")
    wait_until(lambda: "booked" in phone.get_values("trip"), 60, "the second action's write")
    check_equal(phone.get_values("trip"), ["booked"], "the versions of `trip`")


run_script(run_scenario)
