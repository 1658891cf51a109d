# Known issue, rank 1: A budget's period is lengthened in the month of its upgrade from 0.1.0. It omits an escrow spend
# under a slow clock that was corrected before the device's last two periods with a spend.
"""A daily budget of 0.1.0 becomes weekly, and omits Monday's escrow spend, at which the device's clock was slow.

In the control the clock is always right. Needs OLD_HOMESTATE and faketime.
"""

import json
import os
import subprocess
import time

from common import BINARY, IS_CONTROL, Cluster, check_equal, require, run_script


def build_clock_env(offset_days):
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    options = {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_DISABLE_SHM": "1"}
    return {"LD_PRELOAD": library, "FAKETIME": f"{offset_days:+d}d", **options}


def run_scenario(root):
    cluster = Cluster(root, node_count=1, binary=os.environ["OLD_HOMESTATE"])
    phone = cluster.join_device(cluster.create_household(), "phone")
    budget_arguments = ["budget", "set", "food", "--limit", 1000, "--currency", "EUR", "--escrow", 400, "--period"]
    phone.run(*budget_arguments, "day")
    phone.run("policy", "set", "-", stdin=json.dumps({"kinds": {"buy": {"consistency": "escrow", "budget": "food"}}}))
    monday_offset_days = 14 - time.gmtime().tm_wday
    for weekday in range(3):
        cluster.stop_nodes()
        cluster.env = {**os.environ, **build_clock_env(monday_offset_days + weekday)}
        cluster.start_nodes()
        lag_days = 3 if weekday == 0 and not IS_CONTROL else 0
        phone.env.update(build_clock_env(monday_offset_days + weekday - lag_days))
        phone.run("sync")
        action = {"request_id": str(weekday), "kind": "buy", "spend": {"budget": "food", "amount": 10}}
        require(phone.submit_action(action, "--offline", "--exec", "true")["state"] == "committed", "the spend")
        phone.run("sync")
    cluster.stop_nodes()
    cluster.binary = phone.binary = BINARY
    cluster.start_nodes()
    check_equal(phone.run(*budget_arguments, "week")["spent"], 30, "spent")


run_script(run_scenario)
