"""`action report` on an online device replaces a known outcome, if the device has not downloaded that outcome.

The webhook's target answers `failed`, and a second action takes the idempotency key. In the control the device syncs
first."""

import time

from common import IS_CONTROL, WebhookTarget, require, run_scenario, wait_until


def build_response(body):
    time.sleep(3)
    return 200, {}, '{"outcome": "failed"}'


def run(cluster):
    cluster.start_nodes(webhooks={"*": WebhookTarget(build_response).configuration})
    cluster.create_household()
    laptop = cluster.join_device("laptop")
    laptop.set_budget("weekly", 50000)
    terms = {"kind": "book_flight", "idempotency_key": "outbound", "spend": {"budget": "weekly", "amount": 42000}}
    require(
        not laptop.submit_action({"request_id": "trip-1", **terms, "executor": "cloud"})["outcome"],
        "the effect is not pending",
    )
    wait_until(
        lambda: cluster.call_service("action/status", request_id="trip-1")["outcome"] == "failed",
        60,
        "the outcome failed",
    )
    require(
        cluster.call_service("action/submit", action={"request_id": "trip-2", **terms})["state"] == "committed",
        "trip-2 did not commit",
    )
    if IS_CONTROL:
        laptop.run_command("sync")
    laptop.run_command("action", "report", "trip-1", "--outcome", "succeeded", exit_codes=(0, 1))
    laptop.run_command("sync")
    outcome = cluster.call_service("action/status", request_id="trip-1")["outcome"]
    spent = cluster.call_service("budget/show", name="weekly")["spent"]
    return (
        outcome == "failed",
        "outcome failed and spent 42000",
        f"outcome {outcome} and spent {spent} of the limit 50000",
    )


run_scenario(run)
