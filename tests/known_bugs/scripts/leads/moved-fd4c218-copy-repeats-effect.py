# Known issue, rank 1: Under 0.2.0 a store's copy was moved, ran a `local` action offline and was deleted. Its guard
# looks like another device's, so the upgraded original runs a resubmission again.
"""An upgraded store repeats the offline effect of its fd4c218 copy, which was moved and then deleted.

In the control the copy is not moved. Needs FD4C218_HOMESTATE.
"""

import json
import os
import shutil

from common import BINARY, IS_CONTROL, Cluster, Device, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    cluster.binary = os.environ["FD4C218_HOMESTATE"]
    phone, copy = cluster.join_device(household, "phone"), Device(root, "copy", cluster.binary)
    phone.run("policy", "set", "-", stdin=json.dumps({"kinds": {"timer": {"consistency": "local"}}}))
    shutil.copytree(phone.directory, copy.directory)
    copy.env = phone.env
    copy.run("sync")
    if not IS_CONTROL:
        copy.directory = copy.directory.rename(root / "moved")
    action, effects = {"request_id": "tea", "kind": "timer", "executor": "device"}, root / "effects"
    handler = ("--exec", f"echo tea >> {effects}")
    require(copy.submit_action(action, "--offline", *handler)["outcome"] == "succeeded", "the first effect")
    shutil.rmtree(copy.directory)
    phone.binary = BINARY
    phone.run("sync")
    phone.submit_action(action, *handler)
    check_equal(effects.read_text().split(), ["tea"], "effects")


run_script(run_scenario)
