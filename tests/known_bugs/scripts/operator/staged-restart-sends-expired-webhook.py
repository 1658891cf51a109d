"""All six nodes stop for 2 hours, during which a pending webhook expires. Every clock is right. The three nodes of the
household's shard start first. In the control the other three start first. Needs faketime."""

import os
import signal
import subprocess
import time

from common import IS_CONTROL, Cluster, generate_webhook_secret, poll_until, require, run_test, start_webhook_target

DOWNTIME_S, EXPIRY_S = 7200, 3600
POLICY = {"kinds": {"book": {"consistency": "gated"}}}


def test_staged_restart(root):
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    env = {**os.environ, "LD_PRELOAD": library, "FAKETIME": f"+{DOWNTIME_S}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    cluster, secret = Cluster(root, zones="abcabc", shard_count=24), generate_webhook_secret()
    for node in cluster.initial_nodes:
        cluster.configure_webhook(node, "http://127.0.0.1:9000/", secret)
    cluster.start_all()
    replica = min(cluster.call_admin(1, "GET", "/node")[1]["replicas"], key=lambda replica: replica["shard"])
    voters = replica["voters"]
    other_nodes = [node for node in cluster.initial_nodes if node not in voters]
    household = cluster.create_household(household=f"{replica['shard']}-00000000000000aa", policy=POLICY)
    # The target refuses connections, so the effect stays pending.
    action = {"request_id": "flight", "kind": "book", "executor": "cloud", "expires_in_s": EXPIRY_S}
    status, body = cluster.call_service(1, household, "action/submit", {"action": action})
    require(status == 200 and body["state"] == "committed", f"action/submit returned {status}: {body}")
    time.sleep(3)
    for node in cluster.initial_nodes:
        cluster.stop_node(node, signal.SIGTERM)

    _, request_ids = start_webhook_target()
    for group in (other_nodes, voters) if IS_CONTROL else (voters, other_nodes):
        for node in group:
            cluster.start_node(node, env=env)
        poll_until(lambda: request_ids, 15 if group is voters else 3)
    cluster.wait_until_healthy()
    outcome = cluster.call_service(1, household, "action/status", {"request_id": "flight"})[1].get("outcome")
    if request_ids:
        return (
            f"expected no webhook {DOWNTIME_S} s after an action with expires_in_s={EXPIRY_S}; got "
            f"{request_ids}, outcome {outcome}"
        )
    require(outcome != "unknown", "the stop interrupted an attempt, so no effect was pending")
    print(f"outcome: {outcome}")


run_test(test_staged_restart)
