# Known issue, rank 2: A page of `action/list` has no size limit, and exceeds the memory budget.
# Needs 4 cores for 30 s.
"""A page of `action/list` ends only at its `limit`, whatever its size, and reserves 16 MiB of the memory budget.

Each action has a result of 16,000 bytes. The control asks for pages of 200 actions.
"""

import http.client
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, read_peak_memory_mib, run_scenario

GROUP_COUNT = 60
REQUEST_COUNT = 8
# Four times the documented "about 4 MiB", and the documented 2 x 256 MiB of bodies.
MAX_PAGE_MIB, MAX_GROWTH_MIB = 16, 512


def list_large_actions(cluster):
    cluster.start_nodes()
    household, leader_index = cluster.create_household(), cluster.find_leader_index()

    def commit_and_report(group):
        actions = [{"request_id": f"{group}-{index}", "kind": "search"} for index in range(100)]
        cluster.call_service("action/submit-group", group={"group_id": str(group), "actions": actions})
        for action in actions:
            report = {"outcome": "succeeded", "result": "x" * 16_000}
            cluster.call_service("action/report", request_id=action["request_id"], report=report)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(commit_and_report, range(GROUP_COUNT)))
    pid = cluster.nodes[leader_index]["pid"]
    initial_mib, page_mib = read_peak_memory_mib(pid), 0
    path, body = f"/v1/households/{household}/action/list", {"limit": 200 if IS_CONTROL else 10_000}
    clients = [cluster.open_request(leader_index, path, body) for _ in range(REQUEST_COUNT)]
    for client in clients:
        response = http.client.HTTPResponse(client)
        response.begin()
        page_mib = max(page_mib, (response.length or 0) >> 20)
    growth_mib = read_peak_memory_mib(pid) - initial_mib
    for client in clients:
        client.close()
    expected = f"pages of at most {MAX_PAGE_MIB} MiB and a growth of at most {MAX_GROWTH_MIB} MiB"
    return page_mib <= MAX_PAGE_MIB and growth_mib <= MAX_GROWTH_MIB, expected, f"{page_mib} MiB and {growth_mib} MiB"


run_scenario(list_large_actions)
