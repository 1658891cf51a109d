# Known issue, rank 2: Once a leaf's watched reads exceed 4 MiB, an old commit with reads under over 8 of its
# subscribed prefixes becomes `contested`, although no device has written anything.
"""The household has no user write at all. The control's later actions stay below the limit of the watches."""

import base64
import os

from common import IS_CONTROL, Cluster, Violation, post_json, require, run_script

PREFIXES = [f"rule/{letter}/" for letter in "abcdefghij"]
LARGE_ACTION_COUNT = 3 if IS_CONTROL else 10
READ_COUNT = 1000


def submit_actions_on_leaf(root):
    cluster = Cluster(root, node_count=1)
    leaf = cluster.join_device(cluster.create_household(), "watch", "--prefixes", ",".join([*PREFIXES, "memory/"]))
    leaf.start_daemon()

    def call_daemon(operation, **parameters):
        url = f"http://{leaf.daemon['http_address']}/v1/{operation}"
        status, body = post_json(url, leaf.daemon["token"], parameters)
        require(status == 200, f"{operation}: status {status}: {body}")
        return body

    def commit_action(request_id, keys):
        reads = [call_daemon("get", key=key)["token"] for key in keys]
        action = {"request_id": request_id, "kind": "book", "reads": reads}
        status = call_daemon("action/submit", action=action, timeout_s=30)
        require(status["state"] == "committed", f"{request_id}: {status}")

    commit_action("first", [f"{prefix}seat" for prefix in PREFIXES])
    for index in range(LARGE_ACTION_COUNT):
        keys = [f"memory/{base64.b32encode(os.urandom(560)).decode()}" for _ in range(READ_COUNT)]
        commit_action(f"large-{index}", keys)
    call_daemon("sync")
    status = call_daemon("action/status", request_id="first")
    if status["contested"]:
        raise Violation(f"expected no flag without a write, got contested_cause {status['contested_cause']!r}")


run_script(submit_actions_on_leaf)
