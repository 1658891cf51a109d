# Known issue, rank 1: An embedded TypeScript device or a binding's `call` overwrites, unread and without a conflict,
# a value that the gated action of a daemon's anonymous client wrote.
"""The put must throw `conflict`. The control's client has the header `Homestate-Session`."""

from common import IS_CONTROL, Cluster, Violation, post_json, require, run_node, run_script

PROGRAM = """
const result = await device.put("rule/red-eye", "allowed").then(() => "saved", (error) => error.code);
"""


def put_after_anonymous_action(root):
    cluster = Cluster(root, node_count=1)
    laptop = cluster.join_device(cluster.create_household(), "laptop")
    laptop.start_daemon()
    action = {"request_id": "rule-1", "kind": "accept_rule", "writes": [{"key": "rule/red-eye", "value": "never"}]}
    url = f"http://{laptop.daemon['http_address']}/v1/action/submit"
    headers = {"Homestate-Session": "script"} if IS_CONTROL else {}
    status, body = post_json(url, laptop.daemon["token"], {"action": action, "timeout_s": 30}, headers=headers)
    require(status == 200 and body["state"] == "committed", f"action/submit: status {status}: {body}")
    laptop.process.terminate()
    laptop.process.wait(60)
    laptop.run("sync")
    result, values = run_node(PROGRAM, laptop), laptop.get_values("rule/red-eye")
    if "never" not in values:
        raise Violation(f"expected `conflict` and the action's value 'never', got {result!r} and {values}")


run_script(put_after_anonymous_action)
