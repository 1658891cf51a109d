"""A removed device's report applies if the hub uploads it together with the action that it settles.

In the control the hub has uploaded the action before it goes offline.
"""

from common import IS_CONTROL, require, run_scenario


def run(cluster):
    cluster.start_nodes()
    cluster.create_household()
    laptop, hub, phone = (cluster.join_device(name) for name in ("laptop", "hub", "phone"))
    laptop.set_budget("weekly", 4000, escrow=3000)
    laptop.set_policy({"kinds": {"*": {}, "buy": {"consistency": "escrow", "budget": "weekly"}}})
    for device in (hub, phone):
        device.run_command("sync")
    action = {"request_id": "lunch", "kind": "buy", "spend": {"budget": "weekly", "amount": 800}}
    require(hub.submit_action(action, "--offline")["state"] == "committed", "the escrow action did not commit")
    if IS_CONTROL:
        hub.run_command("sync")
    laptop.run_command("device", "remove", phone.id)
    hub.start_daemon("--offline", "--listen", "127.0.0.1:22000")
    phone.environment["HOMESTATE_PROXY"] = "http://127.0.0.1:22001"
    phone.run_command("sync", "--peer", "127.0.0.1:22000")
    phone.run_command("action", "report", "lunch", "--outcome", "failed")
    phone.run_command("sync", "--peer", "127.0.0.1:22000")
    hub.process.terminate()
    hub.process.wait()
    for device in (hub, laptop):
        device.run_command("sync")
    status = cluster.call_service("action/status", request_id="lunch")
    spent = cluster.call_service("budget/show", name="weekly")["spent"]
    return (
        status["outcome"] is None and spent == 800,
        "no outcome and spent 800",
        f"outcome {status['outcome']} (reason {status['reason']}) and spent {spent}",
    )


run_scenario(run)
