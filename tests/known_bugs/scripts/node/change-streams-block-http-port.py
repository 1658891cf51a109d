# Known issue, rank 2: One household's change streams block a node's whole HTTP port.
# Needs 2 cores for 90 s.
"""One household's idle change streams take every HTTP connection of a node: other households and `/livez` get no
answer.
"""

import socket

from common import IS_CONTROL, Cluster, require, run_test

DESCRIPTOR_LIMIT = 4096
# The node lowers `admission.max_http_connection_count` to a sixteenth of the descriptor limit, which is 256.
STREAM_COUNT = 200 if IS_CONTROL else 300


def open_stream(cluster, household):
    """Returns the socket, or None if the node refuses the stream or does not answer."""
    stream = socket.create_connection(("127.0.0.1", cluster.get_port(1) + 1), timeout=5)
    headers = f"Host: localhost\r\nAuthorization: Bearer {cluster.read_token('service')}\r\n"
    stream.sendall(f"GET /v1/households/{household}/changes/stream HTTP/1.1\r\n{headers}\r\n".encode())
    try:
        if stream.recv(4096).startswith(b"HTTP/1.1 200"):
            return stream
    except OSError:
        pass
    return stream.close()


def test(root):
    cluster = Cluster(root, has_tls=False)
    for node in cluster.initial_nodes:
        cluster.start_node(node, prefix=["prlimit", f"--nofile={DESCRIPTOR_LIMIT}:{DESCRIPTOR_LIMIT}"])
    cluster.wait_until_healthy()
    streaming_household, other_household = cluster.create_household(), cluster.create_household()
    streams = []
    while len(streams) < STREAM_COUNT and (stream := open_stream(cluster, streaming_household)):
        streams.append(stream)
    require(streams, "the node opened no stream")

    body = {"action": {"request_id": "trip-1", "kind": "book_flight"}}
    action_status, _ = cluster.call_service(1, other_household, "action/submit", body, timeout_s=30)
    liveness_status, _ = cluster.send_request(1, "GET", "/livez", timeout_s=20)
    if (action_status, liveness_status) == (200, 200):
        return None
    return (
        f"expected status 200 for another household's action and for /livez; got {action_status} and {liveness_status} "
        f"(0 is a timeout) beside {len(streams)} idle streams, with healthy {cluster.get_status().get('healthy')}"
    )


run_test(test)
