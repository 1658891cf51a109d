"""Change streams whose clients read slowly must stay within a node's HTTP memory budget."""

import socket
import time

from common import IS_CONTROL, create_cluster, generate_base64, run_main

CLIENT_COUNT, LIMIT_MIB = 400, 1024


def test():
    with create_cluster() as cluster:
        cluster.start()
        household = cluster.create_household()
        cursor = cluster.call(household, "changes", {})["cursor"]
        for index in range(200):
            cluster.call(household, "put", {"key": f"photo/{index:04}", "value_base64": generate_base64(100_000)})
        leader, sockets = cluster.find_leader(household), []
        # The control requests the same page without a stream.
        operation = "changes" if IS_CONTROL else "changes/stream"
        for _ in range(CLIENT_COUNT):
            sockets.append(socket.create_connection(("127.0.0.1", leader.base_port + 1)))
            sockets[-1].sendall(
                f"GET /v1/households/{household}/{operation}?after={cursor} HTTP/1.1\r\nHost: localhost\r\n"
                f"Authorization: Bearer {cluster.service_token}\r\n\r\n".encode()
            )
            time.sleep(0.03)
        time.sleep(15)
        peak_mib = leader.read_memory_mib()
        return (
            peak_mib < LIMIT_MIB,
            f"a peak below {LIMIT_MIB} MiB for a 20 MB household",
            f"{peak_mib} MiB with {CLIENT_COUNT} clients of {operation}",
        )


run_main(test)
