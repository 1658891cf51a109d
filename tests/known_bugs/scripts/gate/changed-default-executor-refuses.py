"""A held action with no `executor` is refused after the policy changes its kind's executor from `device` to `cloud`.

Control: the same outdated device submits it online, so one process submits and sends it.
"""

from common import IS_CONTROL, WebhookTarget, require, run_scenario


def run_changed_executor(cluster):
    cluster.start_nodes({"send_mail": WebhookTarget().configuration})
    cluster.create_household()
    phone, laptop = cluster.join_device("phone"), cluster.join_device("laptop")
    phone.set_policy({"kinds": {"send_mail": {"executor": "device"}}})
    laptop.run_command("sync")
    phone.set_policy({"kinds": {"send_mail": {"executor": "cloud"}}})
    action = {"request_id": "mail-1", "kind": "send_mail", "payload": {"to": "kim"}}
    status = laptop.submit_action(action, "--exec", "true", *([] if IS_CONTROL else ["--offline"]))
    require(IS_CONTROL or status["state"] == "held", f"the action is not held: {status}")
    laptop.run_command("sync", "--exec", "true")
    status = laptop.get_status("mail-1")
    return status["state"] == "committed", "committed", f"{status['state']} ({status['detail']})"


run_scenario(run_changed_executor)
