#!/usr/bin/env python3
"""Overloads the HTTP API of a cluster and of a daemon that it starts, and prints what each load costs.

Each load gets a new cluster, so that its peak memory is its own. It needs Linux and prlimit.
"""

import collections
import contextlib
import http.client
import json
import multiprocessing
import resource
import socket
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from local_household import Household, HttpClient, create_parser, generate_name, list_nodes, read_peak_mb, run_cluster

LARGE_VALUE = "0123456789" * 100_000
CLOSE_TIMEOUT_S = 150


def describe_node_memory() -> str:
    return f"the largest node peaked at {max(read_peak_mb(node['pid']) for node in list_nodes()):.0f} MB"


def send_request(client: HttpClient, operation: str, body: bytes) -> None:
    client.connection.request("POST", f"{client.base_path}/{operation}", body, client.headers)


def send_concurrently(household: Household, client_count: int, operation: str, body: bytes) -> str:
    def describe_response(client: HttpClient) -> str:
        # A node may answer and close before it has read the body.
        with contextlib.suppress(OSError):
            send_request(client, operation, body)
        try:
            response = client.connection.getresponse()
            response.read()
        except (OSError, http.client.HTTPException):
            return "no response"
        return str(response.status) + (" with Retry-After" if response.getheader("retry-after") else "")

    clients = [household.connect_to_cloud() for _ in range(client_count)]
    with ThreadPoolExecutor(client_count) as executor:
        counts = collections.Counter(executor.map(describe_response, clients))
    return f"{dict(counts)}; {describe_node_memory()}"


def add_large_items(household: Household) -> None:
    client = household.connect_to_cloud()
    for index in range(40):
        client.post("put", key=f"large/{index}", value=LARGE_VALUE)


def measure_large_writes(household: Household) -> str:
    writes = [{"key": f"large/{index}", "value": LARGE_VALUE} for index in range(8)]
    return send_concurrently(household, 200, "write", json.dumps({"writes": writes}).encode())


def measure_large_lists(household: Household) -> str:
    add_large_items(household)
    return send_concurrently(household, 500, "list", b"{}")


def measure_stalled_clients(household: Household) -> str:
    add_large_items(household)
    clients = [household.connect_to_cloud() for _ in range(300)]
    for client in clients[:200]:
        send_request(client, "list", b"{}")
    start_time = time.monotonic()
    for client in clients[200:]:
        client.headers["content-length"] = "1000000"
        send_request(client, "put", b"{")
    for client in clients[200:]:
        client.connection.sock.settimeout(CLOSE_TIMEOUT_S)
        while client.connection.sock.recv(65536):
            pass
    return f"the unfinished bodies were closed after {time.monotonic() - start_time:.0f} s; {describe_node_memory()}"


def time_call(call: Callable[[], object]) -> float:
    """Returns milliseconds."""
    start_time = time.monotonic()
    call()
    return (time.monotonic() - start_time) * 1000


def measure_idle_connections(household: Household) -> str:
    with household.run_daemon(household.laptop) as (pid, connect), contextlib.ExitStack() as sockets:
        client = connect()
        for _ in range(1100):
            sockets.enter_context(socket.create_connection((client.connection.host, client.connection.port)))
        return f"status took {time_call(lambda: client.post('status')):.1f} ms; {read_peak_mb(pid):.0f} MB"


def page_forever(client: HttpClient, limit: int) -> None:
    while True:
        client.read_pages("list", limit=limit)


def measure_gate_during_paging(household: Household) -> str:
    path = household.write_lines(household.build_line(f"item/{generate_name()}") for _ in range(110_000))
    household.call("import", path, household.laptop)
    household.call("sync", household.laptop)
    client = household.connect_to_cloud()

    def measure_gate() -> str:
        actions = [{"request_id": generate_name(), "kind": "book"} for _ in range(2000)]
        times_ms = [time_call(lambda action=action: client.post("action/submit", action=action)) for action in actions]
        percentiles = statistics.quantiles(times_ms, n=100)
        return f"p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms, longest {max(times_ms):.0f} ms"

    results = [f"quiet: {measure_gate()}"]
    for limit in [1000, 10_000]:
        pager = multiprocessing.Process(target=page_forever, args=(household.connect_to_cloud(), limit))
        pager.start()
        results.append(f"limit {limit}: {measure_gate()}")
        if not pager.is_alive():
            raise RuntimeError(f"the paging with limit {limit} failed")
        pager.terminate()
    return "; ".join(results)


LOADS = {
    "200 concurrent writes of 8 MB": measure_large_writes,
    "500 concurrent lists of 1 MB items": measure_large_lists,
    "200 unread pages and 100 unfinished bodies": measure_stalled_clients,
    "1,100 idle connections to a daemon": measure_idle_connections,
    "The gate while 110,000 items are paged": measure_gate_during_paging,
}


def main() -> None:
    options = create_parser(__doc__).parse_args()
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    for name, measure_load in LOADS.items():
        with run_cluster(options.program):
            print(f"{name}: {measure_load(Household(options))}", flush=True)


if __name__ == "__main__":
    main()
