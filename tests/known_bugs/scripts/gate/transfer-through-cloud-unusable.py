"""The recipient of a transfer cannot spend it if it learns of the transfer from the cloud.

In the control it learns of it from the donor, as a peer.
"""

from common import IS_CONTROL, require, run_scenario


def run(cluster):
    cluster.start_nodes()
    cluster.create_household()
    watch, phone = cluster.join_device("watch"), cluster.join_device("phone")
    phone.set_budget("weekly", 10000, escrow=2000)
    phone.set_policy({"kinds": {"buy": {"consistency": "escrow", "budget": "weekly"}}})
    for device in (watch, phone):
        device.run_command("sync")
    require(
        phone.run_command("budget", "transfer", "weekly", watch.id, 800)["local_share"] == 200,
        "the donor's share is not 200",
    )
    if IS_CONTROL:
        phone.start_daemon("--offline", "--listen", "127.0.0.1:22000")
        watch.run_command("sync", "--peer", "127.0.0.1:22000")
    else:
        for device in (phone, watch):
            device.run_command("sync")
    share = watch.run_command("budget", "show", "weekly")["local_share"]
    status = watch.submit_action(
        {"request_id": "lunch", "kind": "buy", "spend": {"budget": "weekly", "amount": 1500}}, "--offline"
    )
    return (
        status["state"] == "committed",
        "local_share 1800, and an offline spend of 1500 committed",
        f"local_share {share}, and {status['state']} ({status['reason']})",
    )


run_scenario(run)
