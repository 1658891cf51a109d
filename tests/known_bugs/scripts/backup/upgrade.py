"""Stops a cluster of each earlier release, upgrades and starts it, and then upgrades its device.

Until its upgrade the device works offline, and is refused if the protocol has changed. Afterwards its writes and its
held action arrive, and the earlier program reads the store, or refuses it if its format has changed.
Needs the programs of `RELEASE_VARIABLES`.
"""

import os
import re
import signal
from pathlib import Path

from common import BINARY, Cluster, Result, Violation, check_equal, run_script, wait_until

RELEASE_VARIABLES = {
    "0.1.0": "OLD_HOMESTATE",
    "0.2.0": "FD4C218_HOMESTATE",
    "0.3.0": "HOMESTATE_0_3_0",
    "0.4.0": "HOMESTATE_0_4_0",
}
# Of the sync protocol, and of the device's store.
RELEASE_VERSIONS = {"0.1.0": (1, 1), "0.2.0": (2, 2), "0.3.0": (2, 2), "0.4.0": (3, 3)}
TIMEOUT_S = 120


def read_constant(path: str, name: str) -> int:
    return int(re.search(rf"const {name}: \w+ = (\d+);", (Path(__file__).parents[4] / "crates" / path).read_text())[1])


PROTOCOL_VERSION = read_constant("homestate-core/src/wire.rs", "PROTOCOL_VERSION")
STORE_VERSION = read_constant("homestate/src/store/database.rs", "FORMAT_VERSION")


def check_refusal(result: Result, expected_text: str, label: str) -> None:
    if result.exit_code == 0 or expected_text not in repr(result):
        raise Violation(f"{label}: expected an error with {expected_text!r}, got {result}")


def check_upgrade(root: Path, release: str, released_binary: str) -> None:
    protocol_version, store_version = RELEASE_VERSIONS[release]
    cluster = Cluster(root, binary=released_binary, shard_count=2)
    household = cluster.create_household()
    laptop, phone = (cluster.join_device(household, name) for name in ("laptop", "phone"))
    laptop.run("put", "confirmed", release)
    laptop.run("sync")
    phone.binary = BINARY
    if protocol_version == PROTOCOL_VERSION:
        check_equal(phone.try_run("sync").exit_code, 0, "the sync of a new device")
    else:
        expected_text = f"speaks version {PROTOCOL_VERSION} of the Sync protocol, and the remote"
        check_refusal(phone.try_run("sync"), expected_text, "a new device")

    cluster.stop_nodes(signal.SIGTERM)
    cluster.binary = BINARY
    cluster.start_nodes()
    check_equal(cluster.get_values(household, "confirmed"), [release], "the confirmed write")
    if protocol_version == PROTOCOL_VERSION:
        check_equal(laptop.try_run("sync").exit_code, 0, f"the sync of a device of {release}")
    else:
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
    if store_version == STORE_VERSION:
        check_equal(laptop.get_values("offline"), [release], f"{release} on the upgraded store")
        check_equal(laptop.run("action", "status", "held")["state"], "committed", f"the action for {release}")
    else:
        check_refusal(laptop.try_run("get", "offline"), "format", f"{release} on the upgraded store")
    cluster.stop_nodes()


def run_scenario(root: Path) -> None:
    for release, variable in RELEASE_VARIABLES.items():
        (root / release).mkdir()
        check_upgrade(root / release, release, os.environ[variable])


run_script(run_scenario)
