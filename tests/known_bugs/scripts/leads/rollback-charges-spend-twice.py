"""After a rollback of the store and its guard, a spend that was unsynchronized at the backup is charged twice.

Trigger: 34 later opens of the store spend before the rollback. In the control 5 do.
"""

import json
import shutil

from common import IS_CONTROL, Cluster, check_equal, replace_directory, require, run_script


def run_scenario(root):
    cluster = Cluster(root)
    phone = cluster.join_device(cluster.create_household(), "phone")
    phone.run(
        "budget", "set", "monthly", "--limit", 100000, "--currency", "EUR", "--period", "month", "--escrow", 50000
    )
    phone.run(
        "policy", "set", "-", stdin=json.dumps({"kinds": {"buy": {"consistency": "escrow", "budget": "monthly"}}})
    )
    phone.run("budget", "split", "monthly", "phone=50000")
    phone.run("sync")

    def spend_amount(request_id, amount):
        action = {
            "request_id": request_id,
            "kind": "buy",
            "consistency": "escrow",
            "spend": {"budget": "monthly", "amount": amount},
        }
        result = phone.submit_action(action, "--offline")
        require(result["state"] == "committed", f"the spend committed: {result}")

    spend_amount("large", 10000)
    directories = [phone.directory, root / "phone-state"]
    for directory in directories:
        shutil.copytree(directory, f"{directory}.backup")
    later_count = 5 if IS_CONTROL else 34
    for index in range(later_count):
        spend_amount(f"small-{index}", 1)
        phone.run("sync")
    for directory in directories:
        replace_directory(directory, f"{directory}.backup")
    spend_amount("after-rollback", 1)
    for _ in range(3):
        phone.run("sync")
    budget = phone.run("budget", "show", "monthly")
    print(budget)
    check_equal(budget["spent"], 10000 + later_count + 1, "`spent`")


run_script(run_scenario)
