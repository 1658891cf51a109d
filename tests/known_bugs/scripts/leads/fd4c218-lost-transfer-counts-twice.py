# Known issue, rank 2: A restore of a store loses a transfer that 0.2.0 spent. Its guard has no donor, so that donor's
# write-off charges the amount again.
"""fd4c218 spends a transfer that a restore of its store then loses. The donor's write-off charges the amount again.

In the control this release spends it. Needs FD4C218_HOMESTATE.
"""

import json
import os
import shutil

from common import BINARY, IS_CONTROL, Cluster, check_equal, replace_directory, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    hub = cluster.join_device(household, "hub")
    if not IS_CONTROL:
        cluster.binary = os.environ["FD4C218_HOMESTATE"]
    phone = cluster.join_device(household, "phone")
    hub.run("budget", "set", "food", "--limit", 1000, "--currency", "EUR", "--period", "month", "--escrow", 400)
    hub.run("policy", "set", "-", stdin=json.dumps({"kinds": {"buy": {"consistency": "escrow", "budget": "food"}}}))
    for device in (phone, hub):
        device.run("sync")
    backup = shutil.copytree(phone.directory, root / "backup")
    hub.run("budget", "transfer", "food", "phone", 100)
    phone.run("sync", "--peer", hub.start_daemon("--offline", "--listen", "127.0.0.1:0")[1]["listen_address"])
    purchase = {"request_id": "milk", "kind": "buy", "spend": {"budget": "food", "amount": 300}}
    require(phone.submit_action(purchase, "--offline")["state"] == "committed", "the purchase")
    replace_directory(phone.directory, backup)
    phone.binary = BINARY
    phone.run("sync")
    phone.run("budget", "write-off", "food", "hub")
    phone.run("sync")
    check_equal(phone.run("budget", "show", "food")["spent"], 400, "spent")


run_script(run_scenario)
