"""A library subscription that resumes on a restored store reports neither the change nor a reset. Needs
HOMESTATE_PYTHON."""

import json
import os
import shutil
import subprocess

from common import IS_CONTROL, get_values, require, run_test

KEY = "rule/travel/red-eye"
PROGRAM = """
import json, sys
from homestate import Device, ItemList, ResetError

with Device(sys.argv[1]) as device:
    try:
        print(json.dumps([item.key for item in device.watch(ItemList([], sys.argv[2]), timeout_s=1)]))
    except ResetError:
        print(json.dumps("reset"))
"""


def test(cluster):
    laptop, backup = cluster.join_device("laptop"), cluster.root / "backup"
    laptop.run("put", KEY, "never")
    laptop.run("sync")
    shutil.copytree(laptop.directory, backup)
    laptop.run("put", KEY, "allowed")
    if IS_CONTROL:
        laptop.run("sync")
    listing = laptop.run("list", "rule/")

    shutil.rmtree(laptop.directory)
    shutil.copytree(backup, laptop.directory)
    laptop.run("sync")
    command = [os.environ["HOMESTATE_PYTHON"], "-c", PROGRAM, laptop.directory, listing["token"]]
    result = subprocess.run(command, env=laptop.env, capture_output=True, text=True, timeout=60)
    require(result.returncode == 0, result.stderr)

    mirrored, stored = get_values(listing["items"][0]), get_values(laptop.run("get", KEY))
    if mirrored != stored and json.loads(result.stdout) == []:
        is_reset = laptop.start_daemon().call("changes", prefix="rule/", after=listing["token"])["reset"]
        return (
            f"expected ResetError or {KEY}, since the subscriber has {mirrored} and the store {stored}; "
            f"got no change and no reset (the daemon answers the same token with reset={is_reset})"
        )


run_test(test)
