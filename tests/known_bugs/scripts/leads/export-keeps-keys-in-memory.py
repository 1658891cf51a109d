"""`household export` takes memory in proportion to the household's keys on its leader.

Trigger: the household's 270 MB are in its keys. In the control they are in its values.
"""

import json
import random
import re
import signal
from pathlib import Path

from common import IS_CONTROL, Cluster, Violation, get_time_ms, require, run_script

ITEM_COUNT = 300_000
TEXT_BYTES = 900


def read_peak_bytes(process):
    return 1024 * int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])


def build_line(index):
    text = random.Random(index).randbytes(TEXT_BYTES // 2).hex()
    key, value = (f"{index:06}", text) if IS_CONTROL else (f"{index:06}{text}", "1")
    return json.dumps({"key": key, "value": value}) + "\n"


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    laptop = cluster.join_device(household, "laptop")
    laptop.run("import", "-", stdin="".join(map(build_line, range(ITEM_COUNT))))
    require(laptop.run("sync", "--timeout", 140)["complete"], "the sync completed")
    cluster.run("cluster", "backup", "--location", cluster.create_location("backups"))
    cluster.stop_nodes(signal.SIGTERM)
    cluster.start_nodes()

    initial_bytes = read_peak_bytes(cluster.processes[1])
    items = cluster.export_items(household, get_time_ms() + 60_000)
    require(items and len(items) == ITEM_COUNT, "the export has every item")
    added_bytes = read_peak_bytes(cluster.processes[1]) - initial_bytes
    print(f"the export raised the node's peak memory by {added_bytes} bytes")
    if added_bytes > ITEM_COUNT * TEXT_BYTES:
        raise Violation(f"expected less than the household's {ITEM_COUNT * TEXT_BYTES} bytes")


run_script(run_scenario)
