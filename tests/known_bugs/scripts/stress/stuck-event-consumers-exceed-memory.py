# Known issue, rank 2: Unread pages of the event feed bypass the HTTP memory budget.
# Needs 3 cores for 60 s.
"""Pages of the event feed take no memory reservation, so each consumer that stops reading keeps its page in the node.

In the control the consumers read their pages.
"""

from common import IS_CONTROL, read_peak_memory_mib, run_scenario, send_json

CONSUMER_COUNT = 400
# The documented 2 x 256 MiB of bodies.
MAX_GROWTH_MIB = 512


def request_unread_pages(cluster):
    cluster.start_nodes()
    cluster.create_household()
    token = (cluster.directory / "service.token").read_text().strip()
    cursor = send_json(cluster.nodes[0]["http_address"], "/v1/events", token, {})[1]["cursor"]
    for group in range(100):
        actions = [{"request_id": f"{group}-{index}-".ljust(200, "r"), "kind": "send"} for index in range(100)]
        cluster.call_service("action/submit-group", group={"group_id": str(group), "actions": actions})
    pid, consumers = cluster.nodes[0]["pid"], []
    initial_mib = read_peak_memory_mib(pid)
    for _ in range(CONSUMER_COUNT):
        if IS_CONTROL:
            send_json(cluster.nodes[0]["http_address"], "/v1/events", token, {"after": cursor, "limit": 10_000})
            continue
        consumers.append(cluster.open_request(0, "/v1/events", {"after": cursor, "limit": 10_000}))
        consumers[-1].settimeout(0.2)
        try:
            consumers[-1].recv(1)
        except TimeoutError:
            pass
    growth_mib = read_peak_memory_mib(pid) - initial_mib
    for consumer in consumers:
        consumer.close()
    return growth_mib <= MAX_GROWTH_MIB, f"a growth of at most {MAX_GROWTH_MIB} MiB", f"{growth_mib} MiB"


run_scenario(request_unread_pages)
