"""A service's `action/submit` waits for a held action while its token is revoked, and then the leaders move. In the
control the old token is not revoked."""

import signal
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, Cluster, generate_webhook_secret, poll_until, run_test, start_webhook_target, wait_until

POLICY = {"kinds": {"book": {"consistency": "gated"}}}


def test_rotation(root):
    url, request_ids = start_webhook_target()
    cluster, secret = Cluster(root, shard_count=1), generate_webhook_secret()
    for node in cluster.initial_nodes:
        cluster.configure_webhook(node, url, secret)
    cluster.start_all()
    household = cluster.create_household(policy=POLICY)
    phone = cluster.join_device(household, "phone")
    leader = cluster.inspect_household(household)["leader"]
    other_node = leader % 3 + 1
    action = {"request_id": "flight", "kind": "book", "executor": "cloud", "fresh_from": [phone.id]}
    submission = ThreadPoolExecutor().submit(
        cluster.call_service,
        other_node,
        household,
        "action/submit",
        {"action": action, "timeout_s": 120},
        cluster.read_token("service"),
        timeout_s=130,
    )

    def get_state():
        status, body = cluster.call_service(other_node, household, "action/status", {"request_id": "flight"})
        return body["state"] if status == 200 else None

    wait_until(lambda: get_state() == "held", 20, "held action")
    cluster.run_command("cluster", "rotate-token", "service")
    if not IS_CONTROL:
        cluster.run_command("cluster", "rotate-token", "service", "--finish")
    cluster.stop_node(leader, signal.SIGTERM)
    poll_until(submission.done, 5)
    phone.run_command("sync")
    status, body = submission.result()
    wait_until(lambda: get_state() == "committed", 20, "committed action")
    poll_until(lambda: request_ids, 10)
    if status == 401:
        return (
            f"expected status 200 or 503 for an action that is stored; got 401 {body}, a commit and webhooks "
            f"{request_ids}"
        )


run_test(test_rotation)
