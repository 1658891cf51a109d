"""After a compaction a device serves many transactions as one batch above 16 MiB, which every peer rejects.

A laptop saves 200 transactions [memory/N: 100 KB, memory-count]; each supersedes the previous one's last write. Then it
runs `compact`. With --automatic it is instead used 7 days later (needs faketime), which starts the periodic erasure.
--control puts memory-count first in each transaction.
"""

import sys

from common import IS_CONTROL, Violation, generate_text, run_scenario

TRANSACTION_COUNT = 200


def run_test(cluster):
    laptop, watch = cluster.join_device("laptop"), cluster.join_device("watch")
    laptop.start_daemon("--listen", "127.0.0.1:7400")
    for index in range(TRANSACTION_COUNT):
        writes = [
            {"key": f"memory/{index}", "value": generate_text(100_000)},
            {"key": "memory-count", "value": str(index)},
        ]
        laptop.call("write", writes=writes[::-1] if IS_CONTROL else writes)
        laptop.call("sync")
    laptop.stop_daemon()
    if "--automatic" in sys.argv:
        laptop.run("get", "memory-count", prefix=("faketime", "-f", "+7d"))
    else:
        laptop.run("compact")
    laptop.start_daemon("--listen", "127.0.0.1:7400")
    exit_code, result = [watch.try_run("sync", "--peer", "127.0.0.1:7400", "--timeout", "30") for _ in range(3)][-1]
    item_count = len(watch.run("list", "memory/")["items"])
    if exit_code != 0 or item_count != TRANSACTION_COUNT:
        raise Violation(
            f"expected {TRANSACTION_COUNT} items after three peer syncs, got {item_count}: {result.get('error')}"
        )


run_scenario(run_test)
