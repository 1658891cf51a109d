"""An escrow action that declares the amount 0 and reports a charge: the budget never counts that charge.

The control declares the amount 1.
"""

from common import IS_CONTROL, require, run_scenario


def run(cluster):
    cluster.start_nodes()
    cluster.create_household()
    phone = cluster.join_device("phone")
    phone.set_budget("weekly", 10000, escrow=1000)
    phone.set_policy({"kinds": {"order": {"consistency": "escrow", "budget": "weekly"}, "book": {"budget": "weekly"}}})
    phone.run_command("sync")
    spend = {"budget": "weekly", "amount": 1 if IS_CONTROL else 0}
    status = phone.submit_action({"request_id": "order-1", "kind": "order", "spend": spend})
    require(status["consistency"] == "escrow", f"the action did not commit as escrow: {status}")
    phone.run_command("action", "report", "order-1", "--outcome", "succeeded", "--charged", 7000, exit_codes=(0, 1))
    phone.run_command("sync")
    charged = cluster.call_service("action/status", request_id="order-1")["charged"]
    spent = cluster.call_service("budget/show", name="weekly")["spent"]
    second = phone.submit_action(
        {"request_id": "book-1", "kind": "book", "spend": {"budget": "weekly", "amount": 9000}}
    )
    return (
        spent == charged,
        f"spent {charged}, the action's charge",
        f"spent {spent}; a further gated spend of 9000 of the limit 10000 is {second['state']}",
    )


run_scenario(run)
