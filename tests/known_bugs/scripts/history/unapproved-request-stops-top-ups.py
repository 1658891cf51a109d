# Known issue, rank 3: A member's unapproved request stops every device's escrow top-up.
"""A member's request that nobody approved keeps another member's escrow share at 0.

The control requests 500 instead of 8000.
"""

from common import IS_CONTROL, require, run_scenario, sync_devices


def spend_share_during_approval(cluster):
    cluster.start_nodes()
    cluster.create_household()
    phone, tablet = cluster.join_device("phone"), cluster.join_device("tablet", "kim", "member")
    kinds = {
        "buy": {"consistency": "escrow", "budget": "weekly"},
        "order": {"budget": "weekly", "approval": {"above": 100}},
    }
    phone.set_policy({"kinds": kinds})
    phone.set_budget("weekly", 10000, escrow=2000)
    phone.run_command("budget", "split", "weekly", "phone=2000")
    sync_devices(phone, tablet, phone)
    order = {
        "request_id": "order",
        "kind": "order",
        "spend": {"budget": "weekly", "amount": 500 if IS_CONTROL else 8000},
    }
    status = tablet.submit_action(order, "--timeout", "2")
    require(status["reason"] == "needs_approval", f"the order does not wait for approval: {status}")
    status = phone.submit_action(
        {"request_id": "buy", "kind": "buy", "spend": {"budget": "weekly", "amount": 2000}}, "--offline"
    )
    require(status["state"] == "committed", f"the escrow spend did not commit: {status}")
    sync_devices(phone, phone)
    budget = phone.run_command("budget", "show", "weekly")
    return (
        budget["local_share"] == 2000,
        "local_share 2000",
        f"local_share {budget['local_share']}, available {budget['available']}",
    )


run_scenario(spend_share_during_approval)
