# Known issue, rank 1: A demoted member who only reads keeps the former role for a held action.
# Not strict: it depends on timing.
"""A signed-in owner schedules an owners-only webhook, and then only reads with a member's token. The webhook runs
with the former role. The control writes with that token.
"""

import time

from common import IS_CONTROL, TokenIssuer, format_time, require, run_test, wait_until


def test(cluster):
    receiver, household = cluster.start_webhook_receiver(), cluster.create_household()
    household.join_device("laptop").set_policy({"kinds": {"wire": {"roles": ["owner"]}}})
    send_request = TokenIssuer(cluster, household).send_request
    wait_until(lambda: send_request("pat", "owner", "policy/show")[0] == 200, 20, "the JWT is accepted")
    action = {"request_id": "later", "kind": "wire", "executor": "cloud", "not_before": format_time(7)}
    require(
        send_request("pat", "owner", "action/submit", action=action)[1].get("reason") == "scheduled",
        "it is not scheduled",
    )
    operation, parameters = ("put", {"value": "1"}) if IS_CONTROL else ("get", {})
    require(send_request("pat", "member", operation, key="note", **parameters)[0] == 200, f"{operation} has failed")
    time.sleep(10)
    if receiver.requests:
        return f"expected no webhook; got {receiver.list_request_ids()}"


run_test(test)
