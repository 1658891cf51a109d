"""ACT-16: the effect of a store that died, and was replaced by its copy, must get an outcome or accept a report."""

import json
import shutil
import subprocess
import time

from common import IS_CONTROL, run_test, sync_all


def test(cluster):
    laptop, phone = cluster.join_devices("laptop", "phone")
    laptop.run("budget", "set", "weekly", "--limit", 1000, "--currency", "EUR", "--period", "week")
    shutil.copytree(laptop.directory, cluster.root / "copy")
    action = {"request_id": "a", "kind": "pay", "executor": "device", "spend": {"budget": "weekly", "amount": 400}}
    process = laptop.start("action", "submit", "-", "--exec", "kill -KILL $PPID", stdin=subprocess.PIPE)
    process.communicate(json.dumps(action).encode(), timeout=30)
    if not IS_CONTROL:
        laptop.directory = cluster.root / "copy"
    for _ in range(4):
        time.sleep(0 if IS_CONTROL else 10)
        sync_all(laptop, phone)
    outcome = laptop.get_action("a")["outcome"]
    exit_code, _ = laptop.run_with_exit_code("action", "report", "a", "--outcome", "failed", exit_codes=(0, 1))
    return (
        outcome is not None or exit_code == 0,
        f"expected an outcome or an accepted report, got {outcome} and exit {exit_code}",
    )


run_test(test)
