"""The refund of an escrow spend is lost after the budget's period has changed from day to week.

The documented test controls move cluster time from a Tuesday to Wednesday. In the control the spend is gated.
"""

import time

from common import DAY_MS, IS_CONTROL, require, run_scenario


def run(cluster):
    cluster.start_nodes(has_test_controls=True)
    # Day 5 of the epoch is a Tuesday.
    tuesday_ms = ((int(time.time() * 1000) // DAY_MS // 7 + 1) * 7 + 5) * DAY_MS + DAY_MS // 2
    cluster.set_cluster_time(tuesday_ms)
    cluster.create_household()
    phone = cluster.join_device("phone")
    phone.set_budget("food", 10000, period="day", escrow=5000)
    phone.set_policy({"kinds": {"order": {"consistency": "gated" if IS_CONTROL else "escrow", "budget": "food"}}})
    phone.run_command("sync")
    status = phone.submit_action(
        {"request_id": "order-1", "kind": "order", "spend": {"budget": "food", "amount": 4000}}
    )
    require(status["state"] == "committed", f"the action did not commit: {status}")
    phone.run_command("sync")
    cluster.set_cluster_time(tuesday_ms + DAY_MS)
    phone.set_budget("food", 10000, period="week", escrow=5000)
    require(
        cluster.call_service("budget/show", name="food")["spent"] == 4000, "the week does not include Tuesday's spend"
    )
    charged = phone.run_command("action", "refund", "order-1", "--refund-id", "return-1", "--amount", 4000)["charged"]
    spent = cluster.call_service("budget/show", name="food")["spent"]
    return (
        spent == 0,
        "spent 0 after the full refund of the only spend",
        f"spent {spent}, and the action's charge is {charged}",
    )


run_scenario(run)
