# Known issue, rank 3: One `list` or `export` makes every later import slow and larger.
"""After one `list`, a command's import stores an authorship entry for each key."""

import json
import time

from common import IS_CONTROL, Cluster, Violation, run_script

MAX_SIZE_RATIO = 1.15


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household, path, results = cluster.create_household(), root / "items.jsonl", []
    keys = (f"memory/2027/conversation/{index:08d}" for index in range(100_000))
    path.write_text("".join(json.dumps({"key": key, "value": "x" * 100}) + "\n" for key in keys))
    for name, prefix in [("baseline", "other/"), ("listed", "other/" if IS_CONTROL else "memory/")]:
        device = cluster.join_device(household, name)
        device.run("list", prefix)
        started_at = time.monotonic()
        device.run("import", path)
        duration_s = round(time.monotonic() - started_at, 1)
        results.append((sum(file.stat().st_size for file in device.directory.iterdir()), duration_s))
    if results[1][0] > MAX_SIZE_RATIO * results[0][0]:
        raise Violation(f"(store bytes, import seconds) are {results[0]} without the list, and {results[1]} after it")


run_script(run_scenario)
