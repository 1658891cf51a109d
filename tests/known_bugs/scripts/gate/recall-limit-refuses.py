"""Gated spends are refused as over_budget although a connected device holds enough, if more than 64 wait for a recall.

The limit is 10,000, of which the connected hub holds 9,000. The phone reconnects with 120 held spends of 50; the
control has 80."""

import collections

from common import IS_CONTROL, require, run_scenario, wait_until

ACTION_COUNT = 80 if IS_CONTROL else 120


def run(cluster):
    cluster.start_nodes()
    cluster.create_household()
    phone, hub = cluster.join_device("phone"), cluster.join_device("hub")
    hub.set_budget("weekly", 10000, escrow=9000)
    hub.run_command("budget", "split", "weekly", f"{hub.id}=9000")
    hub.start_daemon()
    wait_until(lambda: hub.call_daemon("budget/show", name="weekly")["local_share"] == 9000, 30, "the hub's share")
    phone.run_command("sync")
    for index in range(ACTION_COUNT):
        action = {"request_id": f"ticket-{index}", "kind": "buy_ticket", "spend": {"budget": "weekly", "amount": 50}}
        require(phone.submit_action(action, "--offline")["state"] == "held", "an action is not held")
    require(hub.call_daemon("status")["connected"], "the hub is not connected")
    wait_until(lambda: phone.run_command("sync")["remaining"]["held_actions"] == 0, 60)
    states = collections.Counter(
        action.get("reason") or action["state"] for action in phone.run_command("action", "list")["actions"]
    )
    budget = cluster.call_service("budget/show", name="weekly")
    return (
        states["committed"] == ACTION_COUNT,
        f"{ACTION_COUNT} committed, spent {ACTION_COUNT * 50} of 10000",
        f"{dict(states)}, spent {budget['spent']}, the connected hub's share {budget['escrowed']}",
    )


run_scenario(run)
