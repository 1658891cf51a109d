"""A target answers 200 with "outcome": "failed" in a body that serde_json rejects. --control sends strict JSON."""

import gzip
import json

from common import IS_CONTROL, Cluster, WebhookTarget, build_response, run_test

BODY = b'{"outcome": "failed", "result": {"cause": "card declined"}}'
RESPONSES = {
    "byte-order-mark": build_response(b"\xef\xbb\xbf" + BODY),
    "python-nan": build_response(json.dumps({"outcome": "failed", "result": {"price": float("nan")}}).encode()),
    "raw-newline": build_response(BODY.replace(b"card ", b"card\n")),
    "gzip": build_response(gzip.compress(BODY), headers="Content-Encoding: gzip\r\n"),
    "closed-early": b"HTTP/1.0 200 OK\r\n\r\n" + BODY[:30],
}


def test(root):
    target = WebhookTarget(lambda request: build_response(BODY) if IS_CONTROL else RESPONSES[request["request_id"]])
    cluster = Cluster(root)
    cluster.add_webhook("pay", f"http://127.0.0.1:{target.port}/")
    household, outcomes = cluster.start().create_household(), {}
    for name in RESPONSES:
        cluster.submit_webhook(household, name, "pay")
        outcomes[name] = cluster.poll_outcome(household, name, 20)
    return set(outcomes.values()) <= {"failed", "unknown"}, f"expected failed or unknown for each body; got {outcomes}"


run_test(test)
