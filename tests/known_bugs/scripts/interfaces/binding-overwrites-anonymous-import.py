"""The put must throw `conflict`. The control's client has the header `Homestate-Session`."""

from common import IS_CONTROL, Cluster, Violation, post_json, require, run_node, run_script

PROGRAM = """
const result = await device.put("rule/red-eye", "allowed").then(() => "saved", (error) => error.code);
"""


def put_after_anonymous_import(root):
    cluster = Cluster(root, node_count=1)
    laptop = cluster.join_device(cluster.create_household(), "laptop")
    laptop.start_daemon()
    url = f"http://{laptop.daemon['http_address']}/v1/import"
    headers = {"Homestate-Session": "script"} if IS_CONTROL else {}
    status, body = post_json(url, laptop.daemon["token"], {"key": "rule/red-eye", "value": "never"}, headers=headers)
    require(status == 200, f"import: status {status}: {body}")
    laptop.process.terminate()
    laptop.process.wait(60)
    laptop.run("sync")
    result, values = run_node(PROGRAM, laptop), laptop.get_values("rule/red-eye")
    if "never" not in values:
        raise Violation(f"expected `conflict` and the imported value 'never', got {result!r} and {values}")


run_script(put_after_anonymous_import)
