# Known issue, rank 2: Pending webhooks take memory and CPU without a bound.
# Needs 6 cores for 90 s.
"""A webhook target refuses connections while 80 households each commit 250 actions for it. The node's memory must
grow by no more than its two budgets that are settings, which have 16 MiB each, and a margin. Small requests do not
use the other two.

With `--control` the same actions have no effect in the cloud.
"""

import re
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

from common import (
    IS_CONTROL,
    read_cpu_time_s,
    read_peak_memory_mib,
    require,
    run_scenario,
    send_json,
    set_admission_limit,
)

HOUSEHOLD_COUNT, ACTION_COUNT = 80, 250
BUDGET_MIB = 16
MAX_GROWTH_MIB = 2 * BUDGET_MIB + 48


def edit_configuration(text):
    text = set_admission_limit(text, "max_bulk_bytes", BUDGET_MIB << 20)
    text, count = re.subn(r"(?m)^cache_bytes = \d+", f"cache_bytes = {BUDGET_MIB << 20}", text)
    require(count == 1, "node.toml lacks storage.cache_bytes")
    return text.replace("worker_thread_count = 2", "worker_thread_count = 4")


def commit_actions(address, token, household):
    for index in range(ACTION_COUNT):
        action = {"request_id": str(index), "kind": "send_message", **({} if IS_CONTROL else {"executor": "cloud"})}
        path = f"/v1/households/{household}/action/submit"
        status, body = send_json(address, path, token, {"action": action, "timeout_s": 0})
        require(status == 200, f"action/submit returned status {status}: {body}")


def commit_during_target_outage(cluster):
    webhooks = {"send_message": 'url = "http://127.0.0.1:23000/"'}
    cluster.start_nodes(node_count=1, shard_count=4, webhooks=webhooks, edit_configuration=edit_configuration)
    with ThreadPoolExecutor(4) as executor:
        households = list(executor.map(lambda _: cluster.create_household(), range(HOUSEHOLD_COUNT)))
    address, pid = cluster.nodes[0]["http_address"], cluster.nodes[0]["pid"]
    initial_mib = read_peak_memory_mib(pid)
    with ProcessPoolExecutor(8) as executor:
        futures = [
            executor.submit(commit_actions, address, cluster.service_token, household) for household in households
        ]
        for future in futures:
            future.result()
    initial_cpu_s = read_cpu_time_s(pid)
    time.sleep(10)
    growth_mib, core_count = read_peak_memory_mib(pid) - initial_mib, (read_cpu_time_s(pid) - initial_cpu_s) / 10
    got = f"{growth_mib} MiB, and {core_count:.1f} busy cores without a client"
    return growth_mib <= MAX_GROWTH_MIB, f"a growth of at most {MAX_GROWTH_MIB} MiB", got


if __name__ == "__main__":
    run_scenario(commit_during_target_outage)
