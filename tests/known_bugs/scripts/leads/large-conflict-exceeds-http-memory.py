"""One `get` of an item with 200 versions of 1 MB takes more than a node's HTTP memory of 256 MiB.

The control stores the same values under separate keys, and reads one."""

from pathlib import Path

from common import IS_CONTROL, Cluster, check_equal, run_script

VERSION_COUNT, BUDGET_MIB = 200, 256


def read_memory_mib(process, field):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field)) // 1024


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    token = cluster.call_service(household, "get", key="document/0")["token"]
    for index in range(VERSION_COUNT):
        target = {"key": f"document/{index}"} if IS_CONTROL else {"key": "document/0", "replaces": token}
        cluster.call_service(household, "put", **target, value=f"{index:04}" * 250_000)
    cluster.stop_nodes()
    cluster.start_nodes()
    node = cluster.processes[1]
    initial_mib = read_memory_mib(node, "VmHWM")
    cluster.call_service(household, "get", key="document/0")
    growth_mib = read_memory_mib(node, "VmHWM") - initial_mib
    check_equal(growth_mib > BUDGET_MIB, False, f"the node's peak memory grew by {growth_mib} MiB, above the budget")


run_script(run_scenario)
