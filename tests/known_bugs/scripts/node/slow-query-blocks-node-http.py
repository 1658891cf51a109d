"""Reads that wait behind one household's long request must not stop the node's HTTP service for other households."""

import os
import socket
import threading
import time

from common import IS_CONTROL, create_cluster, run_main, send_request

WRITE_COUNT, READ_COUNT = 200_000, 100 if IS_CONTROL else 600


def test():
    with create_cluster(shard_count=1) as cluster:
        cluster.start()
        busy, other = cluster.create_household(), cluster.create_household()
        time.sleep(3)
        leader = cluster.find_leader(busy)
        writes = [{"key": f"a{index:05x}", "value": "1"} for index in range(WRITE_COUNT)]
        cluster.call(busy, "write", {"writes": writes, "request_id": "first"})
        cluster.try_call(busy, "write", {"writes": writes}, leader, timeout_s=3)
        # Each client closes its connection after 2 s.
        for _ in range(READ_COUNT):
            client = socket.create_connection(("127.0.0.1", leader.base_port + 1))
            client.sendall(
                f"GET /v1/households/{busy}/get?key=note HTTP/1.1\r\nHost: localhost\r\n"
                f"Authorization: Bearer {cluster.service_token}\r\n\r\n".encode()
            )
            threading.Timer(2, client.close).start()
            time.sleep(0.01)
        time.sleep(3)
        follower = next(node for node in cluster.nodes if node is not leader)
        action_status, _ = cluster.try_call(
            other, "action/submit", {"action": {"request_id": "1", "kind": "set_timer"}}, follower
        )
        health_status, _ = send_request(leader.http_address, "GET", "/healthz", "", timeout_s=10)
        return (
            (action_status, health_status) == (200, 200),
            "status 200 for another household's action and for /healthz",
            f"{action_status} and {health_status} (0 is a timeout), with "
            f"{len(os.listdir(f'/proc/{leader.process.pid}/task'))} threads",
        )


run_main(test)
