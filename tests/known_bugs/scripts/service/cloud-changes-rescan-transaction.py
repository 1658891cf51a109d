# Known issue, rank 3: The time to page through a transaction with a node's `changes` is quadratic in its number of
# writes.
# Not strict: it compares two durations.
# Needs 2 cores for 40 s.
"""Each page of a node's `changes` decodes the whole transaction that it starts in, so the feed is quadratic.

With --control the same writes are saved in transactions of 1,000.
"""

import json
import time

from common import IS_CONTROL, run_scenario


def run_test(cluster):
    cluster.start_nodes()
    times_s = []
    for count in (40_000, 160_000):
        cluster.create_household()
        laptop = cluster.join_device(f"laptop-{count}")
        page = {**cluster.call_service("changes"), "has_more": True}
        lines = [json.dumps({"key": f"m/{index:08}", "value": f"value {index}"}) for index in range(count)]
        step = 1000 if IS_CONTROL else count
        for start in range(0, count, step):
            laptop.run_command("import", "-", stdin="\n".join(lines[start : start + step]))
        laptop.run_command("sync")
        started_at = time.monotonic()
        while page["has_more"]:
            page = cluster.call_service("changes", after=page["cursor"])
        times_s.append(round(time.monotonic() - started_at, 2))
    return times_s[1] < 8 * times_s[0], "under 8 times the duration for 4 times the writes", f"{times_s} s"


run_scenario(run_test)
