"""A held action keeps waiting for a member whom the policy's `fresh_from` no longer names.

The control submits the action after the policy change.
"""

from common import IS_CONTROL, require, run_scenario, wait_until


def scenario(cluster):
    cluster.start_nodes()
    cluster.create_household()
    phone = cluster.join_device("phone")
    cluster.join_device("tablet", member="kim", role="member")
    phone.set_policy({"kinds": {"book": {"fresh_from": ["kim"]}}})
    action = {"request_id": "book-1", "kind": "book"}
    if not IS_CONTROL:
        require(
            cluster.call_service("action/submit", action=action, timeout_s=1)["state"] == "held", "book-1 is not held"
        )
    phone.set_policy({"kinds": {"book": {}}})
    if IS_CONTROL:
        cluster.call_service("action/submit", action=action)
    wait_until(lambda: cluster.call_service("action/status", request_id="book-1")["state"] != "held", 10)
    status = cluster.call_service("action/status", request_id="book-1")
    return status["state"] == "committed", "committed", f"{status['state']} ({status['reason']})"


run_scenario(scenario)
