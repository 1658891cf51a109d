"""0.2.0 spends a transfer that a restore of its store then loses. The donor's write-off would charge the amount again,
so it needs --force, and the donor's report corrects it. Needs FD4C218_HOMESTATE.
"""

import json
import os
import shutil

from common import BINARY, Cluster, check_equal, replace_directory, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1, binary=os.environ["FD4C218_HOMESTATE"])
    household = cluster.create_household()
    hub, phone = [cluster.join_device(household, name) for name in ("hub", "phone")]
    hub.run("budget", "set", "food", "--limit", 1000, "--currency", "EUR", "--period", "month", "--escrow", 400)
    hub.run("policy", "set", "-", stdin=json.dumps({"kinds": {"buy": {"consistency": "escrow", "budget": "food"}}}))
    for device in (phone, hub):
        device.run("sync")
    backup = shutil.copytree(phone.directory, root / "backup")
    hub.run("budget", "transfer", "food", "phone", 100)
    daemon, endpoint = hub.start_daemon("--offline", "--listen", "127.0.0.1:0")
    phone.run("sync", "--peer", endpoint["listen_address"])
    daemon.terminate()
    daemon.wait(60)
    purchase = {"request_id": "milk", "kind": "buy", "spend": {"budget": "food", "amount": 300}}
    require(phone.submit_action(purchase, "--offline")["state"] == "committed", "the purchase")
    replace_directory(phone.directory, backup)
    cluster.stop_nodes()
    cluster.binary = hub.binary = phone.binary = BINARY
    cluster.start_nodes()
    phone.run("sync")
    before = phone.run("budget", "show", "food")
    refusal = phone.try_run("budget", "write-off", "food", "hub")
    check_equal((refusal.exit_code, "--force" in refusal.stdout), (1, True), f"the refusal: {refusal}")
    phone.run("sync")
    check_equal(phone.run("budget", "show", "food"), before, "the budget after the refusal")
    phone.run("budget", "write-off", "food", "hub", "--force")
    phone.run("sync")
    check_equal(phone.run("budget", "show", "food")["spent"], 500, "spent, with the hub's whole share")
    hub.run("sync")
    phone.run("sync")
    check_equal(phone.run("budget", "show", "food")["spent"], 300, "spent, after the hub's report")


run_script(run_scenario)
