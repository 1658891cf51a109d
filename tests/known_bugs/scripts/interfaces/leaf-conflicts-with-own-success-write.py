# Known issue, rank 2: A leaf's caller conflicts with its own `writes_on_success`.
"""On a leaf, a caller does not own the `writes_on_success` that the cloud has applied for its webhook action."""

from common import IS_CONTROL, Cluster, WebhookTarget, check_equal, run_script, wait_until


def run_scenario(root):
    cluster = Cluster(root, node_count=1, webhook_target=WebhookTarget())
    household = cluster.create_household()
    device = cluster.join_device(household, "watch", *([] if IS_CONTROL else ["--prefixes", "order/"]))
    device.run("get", "order/1")
    writes = [{"key": "order/1", "value": "placed"}]
    device.submit_action({"request_id": "order", "kind": "order", "executor": "cloud", "writes_on_success": writes})
    wait_until(lambda: cluster.get_values(household, "order/1") == ["placed"], 30, "the success write")
    device.run("sync")
    device.run("put", "order/1", "received")
    check_equal(device.get_values("order/1"), ["received"], "values after the only writer's put")


run_script(run_scenario)
