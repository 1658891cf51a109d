"""Deletes households while clients retry their creation with the same `external_id`. No fault is injected.
In the control the retries start after the deletion."""

import json
import threading
import time

from common import IS_CONTROL, Cluster, poll_until, run_test

ROUND_COUNT, CLIENT_COUNT, DURATION_S = 5000, 12, 150


def test_deletion(root):
    cluster = Cluster(root, shard_count=3, has_tls=False, settings={"worker_thread_count": 4}).start_all()
    connections = [cluster.open_connection(index % 3 + 1) for index in range(CLIENT_COUNT)]
    headers, deadline = {"Authorization": f"Bearer {cluster.read_token('admin')}"}, time.monotonic() + DURATION_S
    for round_index in range(ROUND_COUNT):
        if time.monotonic() > deadline:
            break
        body = {"name": "example", "external_id": f"customer-{round_index}"}
        household, is_deleted = cluster.create_household(**body), threading.Event()

        def retry_creation(connection):
            if IS_CONTROL:
                is_deleted.wait(30)
            for _ in range(50):
                connection.request("POST", "/v1/admin/households", json.dumps(body), headers)
                connection.getresponse().read()
                if is_deleted.is_set():
                    break

        clients = [threading.Thread(target=retry_creation, args=(connection,)) for connection in connections]
        for client in clients:
            client.start()
        time.sleep(round_index % 10 / 1000)
        status = cluster.call_admin(1, "DELETE", f"/households/{household}")[0]
        is_deleted.set()
        for client in clients:
            client.join()
        if status == 200 and not poll_until(
            lambda: cluster.call_admin(1, "GET", f"/households/{household}")[0] != 200, 10
        ):
            put_status = cluster.call_service(1, household, "put", {"key": "k", "value": "1"})[0]
            return (
                f"expected 404 for household {household} after its deletion returned 200; got 200 for "
                f"inspect and {put_status} "
                f"for put 10 s later, while its external_id names {cluster.create_household(**body)} (round "
                f"{round_index + 1})"
            )
    print(f"{round_index} rounds")


run_test(test_deletion)
