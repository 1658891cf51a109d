"""Rotates a webhook secret as docs/webhooks.md says, and later restarts three of six nodes, one at a time."""

import signal
import time

from common import IS_CONTROL, Cluster, generate_webhook_secret, poll_until, require, run_test, start_webhook_target

POLICY = {"kinds": {"book": {"consistency": "gated"}}}
HOUSEHOLD_COUNT = 60


def test_rotation(root):
    url, request_ids = start_webhook_target()
    cluster = Cluster(root, zones="abcabc", shard_count=24)
    old_secret, new_secret = generate_webhook_secret(), generate_webhook_secret()
    for node in cluster.initial_nodes:
        cluster.configure_webhook(node, url, old_secret)
    cluster.start_all()
    households = [cluster.create_household(policy=POLICY) for _ in range(HOUSEHOLD_COUNT)]
    if not IS_CONTROL:
        for secrets in [(old_secret, new_secret), (new_secret,)]:
            for node in cluster.initial_nodes:
                cluster.write_webhook_secrets(node, *secrets)
            time.sleep(5)
    for node in (1, 2, 3):
        cluster.run_command("cluster", "safe-to-stop", "--node", node, "--wait", 30)
        cluster.stop_node(node, signal.SIGTERM)
        cluster.start_node(node)
        cluster.wait_until_healthy()
    for household in households:
        action = {"request_id": household, "kind": "book", "executor": "cloud"}
        status, body = cluster.call_service(4, household, "action/submit", {"action": action, "timeout_s": 1})
        require(status == 200 and body["state"] == "committed", f"action/submit returned {status}: {body}")
    poll_until(lambda: len(set(request_ids)) == HOUSEHOLD_COUNT, 45)
    status = cluster.get_status()
    different_nodes = [node["id"] for node in status["nodes"] if node["different_settings"]]
    print("healthy:", status["healthy"], "leader counts:", [node["leader_count"] for node in status["nodes"]])
    if different_nodes or len(set(request_ids)) < HOUSEHOLD_COUNT:
        return (
            f"expected {HOUSEHOLD_COUNT} webhooks and no node with different settings, since all nodes have equal "
            f"files; got {len(set(request_ids))} webhooks after 45 s and different_settings on nodes {different_nodes}"
        )


run_test(test_rotation)
