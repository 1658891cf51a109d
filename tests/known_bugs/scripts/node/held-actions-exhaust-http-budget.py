"""One household's held actions must not stop the lists and writes of another."""

import threading
import time

from common import IS_CONTROL, Device, create_cluster, run_main

ACTION_COUNT, PAYLOAD_BYTES = 66, 1_000_000


def test():
    with create_cluster() as cluster:
        cluster.start()
        waiting, other = cluster.create_household(), cluster.create_household()
        phone = Device(cluster, waiting, "phone")
        for index in range(ACTION_COUNT):
            action = {
                "request_id": str(index),
                "kind": "send_mail",
                "fresh_from": [phone.id],
                "payload": "x" * PAYLOAD_BYTES,
            }
            # The control does not wait for the decisions.
            body = {"action": action, "timeout_s": 0 if IS_CONTROL else 3600}
            threading.Thread(
                target=cluster.try_call, args=(waiting, "action/submit", body, None, 120), daemon=True
            ).start()
            time.sleep(0.05)
        time.sleep(15)
        requests = [
            ("list", {}),
            ("changes", {}),
            ("put", {"key": "document", "value": "x" * PAYLOAD_BYTES}),
            (
                "action/submit",
                {
                    "action": {
                        "request_id": "1",
                        "kind": "store",
                        "writes": [{"key": f"scan/{index}", "value": "x" * PAYLOAD_BYTES} for index in range(2)],
                    }
                },
            ),
        ]
        statuses = {operation: cluster.try_call(other, operation, body)[0] for operation, body in requests}
        return set(statuses.values()) == {200}, "status 200 for the other household's requests", statuses


run_main(test)
