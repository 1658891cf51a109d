"""Stops a cluster of each earlier release, upgrades and starts it, and then upgrades its device.

Until its upgrade the device works offline, and is refused if the protocol has changed. Afterwards its writes and its
held action arrive, and the earlier program refuses the store and a node's data directory.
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
PROTOCOL_VERSIONS = {"0.1.0": 1, "0.2.0": 2, "0.3.0": 2, "0.4.0": 3}
TIMEOUT_S = 120


def read_constant(path: str, name: str) -> int:
    return int(re.search(rf"const {name}: \w+ = (\d+);", (Path(__file__).parents[4] / "crates" / path).read_text())[1])


PROTOCOL_VERSION = read_constant("homestate-core/src/wire.rs", "PROTOCOL_VERSION")


def check_refusal(result: Result, expected_text: str, label: str) -> None:
    if result.exit_code == 0 or expected_text not in repr(result):
        raise Violation(f"{label}: expected an error with {expected_text!r}, got {result}")


def check_upgrade(root: Path, release: str, released_binary: str) -> None:
    protocol_version = PROTOCOL_VERSIONS[release]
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
    check_refusal(laptop.try_run("get", "offline"), "format", f"{release} on the upgraded store")
    cluster.stop_nodes()

    cluster.binary, node = released_binary, cluster.node_ids[0]
    log_path = cluster.get_node_directory(node) / "node.log"
    log_path.unlink()
    cluster.start_node(node)
    exit_code = cluster.processes.pop(node).wait(TIMEOUT_S)
    check_equal((exit_code, "format" in log_path.read_text()), (1, True), f"{release} on the upgraded data directory")
    cluster.binary = BINARY
    cluster.start_nodes()
    check_equal(cluster.get_values(household, "offline"), [release], "the write after the refused start")
    cluster.stop_nodes()


def run_scenario(root: Path) -> None:
    for release, variable in RELEASE_VARIABLES.items():
        (root / release).mkdir()
        check_upgrade(root / release, release, os.environ[variable])


run_script(run_scenario)
