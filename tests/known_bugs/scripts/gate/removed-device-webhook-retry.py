"""The removal of a device does not stop the retries of its webhook.

The target has idempotency_window_s and answers 503 until 3 s after the removal. The control cancels the action instead.
"""

import time

from common import IS_CONTROL, WebhookTarget, require, run_scenario, wait_until


def run(cluster):
    state = {"is_available": False}
    target = WebhookTarget(lambda body: (200, {}, "{}") if state["is_available"] else (503, {"Retry-After": 2}, ""))
    cluster.start_nodes(webhooks={"*": target.configuration + "\nidempotency_window_s = 86400"})
    cluster.create_household()
    laptop, phone = cluster.join_device("laptop"), cluster.join_device("phone")
    laptop.set_budget("weekly", 50000)
    action = {
        "request_id": "payment-1",
        "kind": "pay",
        "executor": "cloud",
        "spend": {"budget": "weekly", "amount": 40000},
    }
    require(phone.submit_action(action)["state"] == "committed", "the action did not commit")
    wait_until(lambda: target.requests, 30, "the first attempt")
    if IS_CONTROL:
        phone.run_command("action", "cancel", "payment-1")
    else:
        laptop.run_command("device", "remove", phone.id)
    time.sleep(3)
    state["is_available"], earlier_count = True, len(target.requests)
    outcome = wait_until(
        lambda: cluster.call_service("action/status", request_id="payment-1").get("outcome"), 60, "an outcome"
    )
    late_count = len(target.requests) - earlier_count
    return (
        late_count == 0,
        "no attempt later than 3 s after the removal",
        f"{late_count} later attempts and outcome {outcome}",
    )


run_scenario(run)
