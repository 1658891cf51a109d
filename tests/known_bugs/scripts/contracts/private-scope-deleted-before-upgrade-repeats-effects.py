"""A private scope is deleted under 0.4.0 and created again after the upgrade. No retry of its actions may run.
The control deletes it after the upgrade. HOMESTATE_0_4_0 names the old binary.
"""

import os
import time

import common
from common import IS_CONTROL, run_test, wait_until

NEW_BINARY, common.BINARY = common.BINARY, os.environ["HOMESTATE_0_4_0"]


def test(cluster):
    receiver, household = cluster.start_webhook_receiver(), cluster.create_household()
    laptop = household.join_device("laptop")
    action = {"request_id": "pay-1", "kind": "pay", "scope": "trip"}

    def submit_actions():
        laptop.run("scope", "create", "trip", "--member", "cloud", "--member", "gisela")
        laptop.submit_action({**action, "executor": "device"}, "--exec", laptop.handler, exit_codes=range(20))
        household.get_api().send_request("action/submit", {"action": {**action, "executor": "cloud"}})
        wait_until(lambda: receiver.requests, 20, "the first webhook")
        time.sleep(2)

    submit_actions()
    if not IS_CONTROL:
        laptop.run("scope", "delete", "trip")
    laptop.sync()
    cluster.stop_nodes()
    common.BINARY = NEW_BINARY
    cluster.start()
    laptop.sync()
    if IS_CONTROL:
        laptop.run("scope", "delete", "trip")
    submit_actions()
    counts = len(laptop.list_effects()), len(receiver.requests)
    if counts != (1, 1):
        return f"expected one device effect and one webhook; got {counts}"


run_test(test)
