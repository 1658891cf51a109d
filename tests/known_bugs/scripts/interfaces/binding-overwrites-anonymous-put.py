# Known issue, rank 1: An embedded TypeScript device or a binding's `call` overwrites, unread and without a conflict,
# a value that an HTTP client without a caller's name or a command of 0.4.0 has written to the same store.
"""The put must throw `conflict`. The control's client has `Homestate-Caller`. Needs HOMESTATE_TARBALL."""

from common import IS_CONTROL, Cluster, Violation, post_json, require, run_node, run_script

PROGRAM = """
const result = await device.put("rule/red-eye", "allowed").then(() => "saved", (error) => error.code);
"""


def put_over_anonymous_write(root):
    cluster = Cluster(root, node_count=1)
    laptop = cluster.join_device(cluster.create_household(), "laptop")
    laptop.start_daemon()
    url, body = f"http://{laptop.daemon['http_address']}/v1/put", {"key": "rule/red-eye", "value": "never"}
    headers = {"Homestate-Caller": "settings"} if IS_CONTROL else {}
    status, reply = post_json(url, laptop.daemon["token"], body, headers=headers)
    require(status == 200, f"put returned status {status}: {reply}")
    laptop.run("sync")
    laptop.process.terminate()
    laptop.process.wait(60)
    result, values = run_node(PROGRAM, laptop), laptop.get_values("rule/red-eye")
    if "never" not in values:
        raise Violation(f"expected `conflict` and the HTTP client's value 'never', got {result!r} and {values}")


run_script(put_over_anonymous_write)
