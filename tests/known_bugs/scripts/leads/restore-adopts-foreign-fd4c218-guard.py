# Known issue, rank 2: A store is restored or upgraded beside the guard of another device's deleted 0.2.0 store. An
# action with the request id and content of one in that guard counts as committed and is not run.
"""A restored store takes the action of another device's deleted fd4c218 store for its own, and does not run it.

In the control this release has synchronized that store. Needs FD4C218_HOMESTATE.
"""

import json
import os
import shutil

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    phone = cluster.join_device(household, "phone")
    phone.run("policy", "set", "-", stdin=json.dumps({"kinds": {"timer": {"consistency": "local"}}}))
    if not IS_CONTROL:
        cluster.binary = os.environ["FD4C218_HOMESTATE"]
    tablet = cluster.join_device(household, "tablet")
    action = {"request_id": "tea", "kind": "timer", "executor": "device"}
    require(tablet.submit_action(action, "--offline", "--exec", "true")["outcome"] == "succeeded", "the first effect")
    shutil.rmtree(tablet.directory)
    shutil.rmtree(phone.env["XDG_STATE_HOME"])
    phone.directory, phone.env = phone.directory.rename(tablet.directory), tablet.env
    phone.run("sync")
    check_equal(phone.submit_action(action, "--exec", "true")["outcome"], "succeeded", "outcome")


run_script(run_scenario)
