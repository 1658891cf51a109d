"""Two clocks that are 20 days ahead during one restart must not renew a weekly budget. Needs libfaketime."""

import json
import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, check_equal, run_test, wait_until


def test(cluster):
    (phone,) = cluster.join_devices("phone")
    phone.run("budget", "set", "weekly", "--limit", 1000, "--currency", "EUR", "--period", "week")

    def submit_payment(request_id):
        return phone.submit_action(
            {"request_id": request_id, "kind": "pay", "spend": {"budget": "weekly", "amount": 900}}
        )["state"]

    def is_replication_healthy():
        """`cluster status` exits 1 while the gate waits for the clocks."""
        command = [BINARY, "cluster", "status", "--json", "--cluster", cluster.directory]
        return json.loads(subprocess.run(command, capture_output=True).stdout or "{}").get("healthy")

    def restart_nodes(wrong_clock_count):
        for index in range(3):
            cluster.kill_node(index)
        library = next(Path("/usr/lib").rglob("libfaketimeMT.so.1"))
        wrong_clock = {
            **os.environ,
            "LD_PRELOAD": str(library),
            "FAKETIME": "+20d",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
        for index in range(3):
            cluster.start_node(index, wrong_clock if index < wrong_clock_count else None)
        wait_until(is_replication_healthy, 30, "a healthy cluster")
        time.sleep(3)

    check_equal(submit_payment("a"), "committed", "first payment")
    restart_nodes(1 if IS_CONTROL else 2)
    restart_nodes(0)
    cluster.wait_until_healthy()
    state = submit_payment("b")
    ahead_days = (phone.run("budget", "show", "weekly")["period_start_ms"] / 1000 - time.time()) / 86400
    got = f"got {state}; the period starts in {ahead_days:.0f} days"
    return state != "committed", f"expected no second 900 of 1,000 with correct clocks, {got}"


run_test(test)
