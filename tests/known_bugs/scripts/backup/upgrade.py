"""Stops a cluster of each earlier release, upgrades and starts it, and then upgrades its device.

Until its upgrade the device is refused and works offline. Afterwards its writes and its held action arrive, and
the earlier program refuses the store. Needs OLD_HOMESTATE, FD4C218_HOMESTATE and HOMESTATE_0_3_0.
"""

import os
import signal
from pathlib import Path

from common import BINARY, Cluster, Result, Violation, check_equal, run_script, wait_until

RELEASE_VARIABLES = {"0.1.0": "OLD_HOMESTATE", "0.2.0": "FD4C218_HOMESTATE", "0.3.0": "HOMESTATE_0_3_0"}
TIMEOUT_S = 120


def check_refusal(result: Result, expected_text: str, label: str) -> None:
    if result.exit_code == 0 or expected_text not in repr(result):
        raise Violation(f"{label}: expected an error with {expected_text!r}, got {result}")


def check_upgrade(root: Path, release: str, released_binary: str) -> None:
    cluster = Cluster(root, binary=released_binary, shard_count=2)
    household = cluster.create_household()
    laptop, phone = (cluster.join_device(household, name) for name in ("laptop", "phone"))
    laptop.run("put", "confirmed", release)
    laptop.run("sync")
    phone.binary = BINARY
    check_refusal(phone.try_run("sync"), "speaks version 3 of the Sync protocol, and the remote", "a new device")

    cluster.stop_nodes(signal.SIGTERM)
    cluster.binary = BINARY
    cluster.start_nodes()
    check_equal(cluster.get_values(household, "confirmed"), [release], "the confirmed write")
    check_refusal(laptop.try_run("sync"), "upgrade the older one", f"a device of {release}")
    laptop.run("put", "offline", release)
    action = {"request_id": "held", "kind": "order", "consistency": "gated", "executor": "none"}
    check_equal(laptop.submit_action(action, "--offline")["state"], "held", "the action before the upgrade")
    check_equal(cluster.get_values(household, "offline"), [], "the write before the upgrade")

    laptop.binary = BINARY
    laptop.run("sync")
    wait_until(lambda: laptop.run("action", "status", "held")["state"] == "committed", TIMEOUT_S, "the commit")
    phone.run("sync")
    check_equal(phone.get_values("offline"), [release], "the write after the upgrade")
    laptop.binary = released_binary
    check_refusal(laptop.try_run("get", "offline"), "format", f"{release} on the upgraded store")
    cluster.stop_nodes()


def run_scenario(root: Path) -> None:
    for release, variable in RELEASE_VARIABLES.items():
        (root / release).mkdir()
        check_upgrade(root / release, release, os.environ[variable])


run_script(run_scenario)
