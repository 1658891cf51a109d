"""A change stream through a node that does not lead the household must end, or deliver, after a leader change."""

import select
import signal
import socket
import time

from common import IS_CONTROL, create_cluster, require, run_main

TIMEOUT_S = 75


def test():
    with create_cluster() as cluster:
        cluster.start()
        household = cluster.create_household()
        time.sleep(3)
        leader = cluster.find_leader(household)
        follower = next(node for node in cluster.nodes if node is not leader)
        stream = socket.create_connection(("127.0.0.1", follower.base_port + 1))
        stream.sendall(
            f"GET /v1/households/{household}/changes/stream HTTP/1.1\r\nHost: localhost\r\n"
            f"Authorization: Bearer {cluster.service_token}\r\n\r\n".encode()
        )

        def read_until(marker, timeout_s):
            received, deadline = b"", time.monotonic() + timeout_s
            while select.select([stream], [], [], max(0, deadline - time.monotonic()))[0]:
                try:
                    chunk = stream.recv(65536)
                except ConnectionError:
                    return "ended"
                received += chunk
                if marker in received:
                    return "delivered"
                if (
                    not chunk
                    or received.endswith(b"0\r\n\r\n")
                    or b"event: error" in received
                    or b"event: reset" in received
                ):
                    return "ended"
            return f"open, with {len(received)} bytes in {timeout_s} s"

        require(read_until(b"checkpoint", 10) == "delivered", "no first checkpoint")
        cluster.call(household, "put", {"key": "first-key", "value": "1"}, follower)
        require(read_until(b"first-key", 10) == "delivered", "the stream does not deliver before the fault")
        # The control also changes the leader, with a fault that closes the leader's sockets.
        leader.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        time.sleep(2)
        cluster.call(household, "put", {"key": "second-key", "value": "2", "request_id": "second"}, follower)
        state = read_until(b"second-key", TIMEOUT_S)
        return (
            state in ("ended", "delivered"),
            "the stream to end or to deliver the new leader's write",
            f"stream {state}",
        )


run_main(test)
