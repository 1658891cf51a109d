"""A pending webhook is sent without its grant if the owner also removes its kind from the policy.

The control deletes only the grant.
"""

from common import IS_CONTROL, WebhookTarget, require, run_scenario, wait_until


def run(cluster):
    target = WebhookTarget()
    cluster.start_nodes(webhooks={"*": target.configuration})
    cluster.create_household()
    laptop = cluster.join_device("laptop")
    other_kinds = {"set_timer": {"consistency": "local"}}
    laptop.set_policy({"kinds": {**other_kinds, "book_flight": {"grant": "grant/travel", "executor": "cloud"}}})
    laptop.run_command("put", "grant/travel", "yes")
    laptop.run_command("sync")
    # An unreachable target delays the webhook in the same way.
    cluster.run_command("cluster", "pause-outbox")
    wait_until(lambda: False, 1)
    status = cluster.call_service("action/submit", action={"request_id": "trip-1", "kind": "book_flight"})
    require(status["state"] == "committed", f"the action did not commit: {status}")
    laptop.run_command("delete", "grant/travel")
    laptop.run_command("sync")
    if not IS_CONTROL:
        laptop.set_policy({"kinds": other_kinds})
    require(not target.requests, "the webhook was sent during the pause")
    cluster.run_command("cluster", "resume-outbox")
    outcome = wait_until(
        lambda: cluster.call_service("action/status", request_id="trip-1").get("outcome"), 60, "an outcome"
    )
    return (
        not target.requests,
        "no webhook and outcome not_run after the grant's deletion",
        f"{len(target.requests)} webhooks and outcome {outcome}",
    )


run_scenario(run)
