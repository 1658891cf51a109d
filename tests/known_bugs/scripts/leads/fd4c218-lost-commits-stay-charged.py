# Known issue, rank 2: A restore of a store loses several commits of 0.2.0. Its guard has no amounts, so a `failed`
# report on one frees no money.
"""A restore loses two escrow commits of fd4c218, and a `failed` report on one frees no money.

In the control this release makes them. Needs FD4C218_HOMESTATE.
"""

import json
import os
import shutil

from common import BINARY, IS_CONTROL, Cluster, check_equal, replace_directory, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    if not IS_CONTROL:
        cluster.binary = os.environ["FD4C218_HOMESTATE"]
    phone = cluster.join_device(household, "phone")
    phone.run("budget", "set", "food", "--limit", 1000, "--currency", "EUR", "--period", "month", "--escrow", 400)
    phone.run("policy", "set", "-", stdin=json.dumps({"kinds": {"buy": {"consistency": "escrow", "budget": "food"}}}))
    phone.run("sync")
    backup = shutil.copytree(phone.directory, root / "backup")
    for request_id, amount in [("milk", 100), ("bread", 30)]:
        spend = {"budget": "food", "amount": amount}
        action = {"request_id": request_id, "kind": "buy", "executor": "device", "spend": spend}
        require(phone.submit_action(action, "--offline", "--exec", "exit 1")["outcome"] == "unknown", "the outcome")
    replace_directory(phone.directory, backup)
    phone.binary = BINARY
    phone.run("sync")
    phone.run("action", "report", "milk", "--outcome", "failed")
    phone.run("sync")
    check_equal(phone.run("budget", "show", "food")["spent"], 30, "spent")


run_script(run_scenario)
