# Known issue, rank 3: A webhook is retried before its `Retry-After` if its node dies or is cut off before it has stored
# the delay.
"""A node is cut off from its peers just before a webhook's response arrives. Its successor ignores the `Retry-After`.

In the control the node is cut off 2 s after the response.
"""

import threading
import time

from common import IS_CONTROL, WebhookTarget, require, run_scenario, send_json, wait_until

RETRY_AFTER_S = 60


def isolate_leader(cluster):
    leader = cluster.run_command("household", "inspect", "--household", cluster.household)["leader"]
    token = (cluster.directory / "admin.token").read_text().strip()
    address = next(node["http_address"] for node in cluster.nodes if node["id"] == leader)
    controls = {"blocked_peers": [node["id"] for node in cluster.nodes if node["id"] != leader]}
    status, body = send_json(f"http://{address}/v1/admin/node/test-controls", token, controls, "PUT")
    require(status < 300, f"test-controls returned status {status}: {body}")


def isolate_before_response(cluster):
    may_respond = threading.Event()

    def build_response(_):
        may_respond.wait()
        return 429, {"Retry-After": RETRY_AFTER_S}, ""

    target = WebhookTarget(build_response)
    cluster.start_nodes({"*": f"{target.configuration}\nidempotency_window_s = 3600"}, has_test_controls=True)
    cluster.create_household()
    cluster.call_service("action/submit", action={"request_id": "trip", "kind": "book", "executor": "cloud"})
    wait_until(lambda: target.requests, 30, "the first request")
    if IS_CONTROL:
        may_respond.set()
        time.sleep(2)
    isolate_leader(cluster)
    may_respond.set()
    require(len(target.requests) == 1, "the retry preceded the response")
    wait_until(lambda: len(target.requests) > 1, 2 * RETRY_AFTER_S, "the retry")
    delay_s = round(target.requests[1][0] - target.requests[0][0])
    return delay_s >= RETRY_AFTER_S, f"a retry after at least {RETRY_AFTER_S} s", f"one after {delay_s} s"


run_scenario(isolate_before_response)
