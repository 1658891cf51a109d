# Known issue, rank 3: An offline MCP submission fails every other command for 15 s.
# Not strict: it depends on timing.
"""The cloud is down, and an MCP model submits a gated action. Meanwhile a command puts and reads an item of that store.
In the control a daemon serves the store.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, Cluster, McpSession, check_equal, require, run_script


def write_beside_mcp_server(root):
    cluster = Cluster(root, node_count=1)
    laptop = cluster.join_device(cluster.create_household(), "laptop")
    cluster.stop_nodes()
    if IS_CONTROL:
        laptop.start_daemon()
    session = McpSession(laptop)
    laptop.run("put", "rule/seat", "aisle")
    submission = ThreadPoolExecutor().submit(session.call_tool, "submit_action", request_id="trip-1", kind="book")
    time.sleep(1)
    results = [laptop.try_run("put", "rule/red-eye", "never"), laptop.try_run("get", "rule/seat")]
    print(results)
    require(submission.result()["state"] == "held", "the action is not held")
    check_equal([result.exit_code for result in results], [0, 0], "the exit codes of put and get")


run_script(write_beside_mcp_server)
