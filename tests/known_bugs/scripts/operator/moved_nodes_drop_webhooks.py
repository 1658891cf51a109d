"""Deploys each node's directory to its host and configures a webhook there. Then moves two nodes, one at a time."""

import shutil
import signal
import time

from common import IS_CONTROL, Cluster, generate_webhook_secret, poll_until, require, run_test, start_webhook_target

POLICY = {"kinds": {"book": {"consistency": "gated"}}}


def test_move(root):
    url, request_ids = start_webhook_target()
    cluster, secret = Cluster(root), generate_webhook_secret()
    cluster.get_node_directory = lambda node: root / f"host-{node}"

    def deploy_node(node):
        shutil.copytree(cluster.directory / "nodes" / str(node), cluster.get_node_directory(node), dirs_exist_ok=True)

    def run_effect(request_id):
        action = {"request_id": request_id, "kind": "book", "executor": "cloud"}
        cluster.call_service(3, household, "action/submit", {"action": action})
        return poll_until(
            lambda: cluster.call_service(3, household, "action/status", {"request_id": request_id})[1].get("outcome"),
            20,
        )

    for node in cluster.initial_nodes:
        deploy_node(node)
        cluster.configure_webhook(node, url, secret)
    cluster.start_all()
    household = cluster.create_household(policy=POLICY)
    require(run_effect("before-move") == "succeeded", "the first webhook failed")
    for node in (1, 2):
        cluster.stop_node(node, signal.SIGTERM)
        if not IS_CONTROL:
            port = 8000 + 10 * node
            if cluster.try_command("cluster", "reissue-node", "--node", node, "--host", f"127.0.0.1:{port}")[0] == 0:
                cluster.ports[node] = port
                deploy_node(node)
        cluster.start_node(node)
        time.sleep(3)
        cluster.wait_until_healthy()
    outcome = run_effect("after-move")
    if outcome != "succeeded":
        return (
            f"expected the outcome 'succeeded' after the moves; got {outcome!r}, and the target has received "
            f"only {request_ids}"
        )


run_test(test_move)
