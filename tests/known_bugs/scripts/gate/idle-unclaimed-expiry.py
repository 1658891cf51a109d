"""A commit whose permit nobody claimed does not expire while no device is connected.

Its money and idempotency key stay taken, and the next action is refused for good. In the control a daemon stays
connected."""

import time

from common import IS_CONTROL, require, run_scenario

EXPIRY_S = 10


def run(cluster):
    cluster.start_nodes()
    cluster.create_household()
    laptop, phone = cluster.join_device("laptop"), cluster.join_device("phone")
    laptop.set_budget("weekly", 50000)
    terms = {"kind": "book_flight", "spend": {"budget": "weekly", "amount": 42000}}
    submitted_at = time.monotonic()
    action = {"request_id": "trip-1", **terms, "executor": "device", "fresh_from": [phone.id], "expires_in_s": EXPIRY_S}
    status = laptop.submit_action(action, "--exec", "true")
    require(status.get("reason") == "fresh_from", f"the action is not held for fresh_from: {status}")
    phone.run_command("sync")
    status = cluster.call_service("action/status", request_id="trip-1")
    require(
        status["state"] == "committed" and not status.get("outcome"), f"the action is not an unclaimed commit: {status}"
    )
    if IS_CONTROL:
        phone.start_daemon()
    time.sleep(max(0, submitted_at + EXPIRY_S + 15 - time.monotonic()))
    outcome = cluster.call_service("action/status", request_id="trip-1").get("outcome")
    spent = cluster.call_service("budget/show", name="weekly")["spent"]
    second = cluster.call_service("action/submit", action={"request_id": "trip-2", **terms})
    spent_afterwards = cluster.call_service("budget/show", name="weekly")["spent"]
    return (
        (outcome, second["state"]) == ("not_run", "committed"),
        "15 s after the expiry of trip-1: outcome not_run, and trip-2 committed",
        f"outcome {outcome}, spent {spent}, trip-2 {second['state']} ({second.get('reason')}), then spent "
        f"{spent_afterwards}",
    )


run_scenario(run)
