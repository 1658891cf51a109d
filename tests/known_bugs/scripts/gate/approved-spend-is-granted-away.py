# Known issue, rank 3: An approved spend is refused if a device that is now offline was granted its money meanwhile.
"""The amount of a spend that waits for an approval is granted to another device. The control's does not sync."""

from common import IS_CONTROL, require, run_scenario


def approve_after_grant(cluster):
    cluster.start_nodes()
    cluster.create_household()
    phone, laptop = cluster.join_device("phone"), cluster.join_device("laptop")
    phone.set_policy({"kinds": {"order": {"budget": "weekly", "approval": {"above": 100, "roles": ["owner"]}}}})
    for device in (phone, laptop) * 2:
        device.run_command("sync")
    phone.set_budget("weekly", 1000, period="month", escrow=600)
    status = phone.submit_action({"request_id": "sofa", "kind": "order", "spend": {"budget": "weekly", "amount": 900}})
    require(status["reason"] == "needs_approval", f"the submission returned {status}")
    for device in (phone, phone) if IS_CONTROL else (phone, phone, laptop, laptop):
        device.run_command("sync")
    phone.run_command("action", "approve", "sofa")
    phone.run_command("sync")
    status = phone.get_status("sofa")
    return status["state"] == "committed", "committed", f"{status['state']} ({status['reason']})"


run_scenario(approve_after_grant)
