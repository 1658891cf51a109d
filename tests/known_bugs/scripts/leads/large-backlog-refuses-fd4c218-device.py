# Known issue, rank 2: A peer's log lacks a value whose overwrite follows over 12 MiB of unsent writes. A new device
# that runs 0.2.0 cannot take its catch-up until the peer has reached the cloud.
"""A peer with over 12 MiB of unsent writes serves no new device of fd4c218, if it is relayed a put without its value,
with its overwrite, and then learns the position of only the put.

The control leaves out the sync that delivers that position. Needs FD4C218_HOMESTATE."""

import json
import os

from common import IS_CONTROL, Cluster, Device, check_equal, require, run_script


def start_listener(device, port):
    _, endpoint = device.start_daemon("--offline", "--listen", f"127.0.0.1:{port}")
    return endpoint["listen_address"]


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    phone, laptop, hub = (cluster.join_device(household, name) for name in ("phone", "laptop", "hub"))
    watch = cluster.join_device(household, "watch", should_sync=False)
    tablet = Device(root, "tablet", os.environ["FD4C218_HOMESTATE"])
    invite = cluster.run("household", "invite", "--household", household, "--member", "gisela", "--role", "owner")
    tablet.run("join", "--name", "tablet", invite["invite"])
    path = root / "backlog.jsonl"
    path.write_text("\n".join(json.dumps({"key": f"note/{index}", "value": "x" * 10**6}) for index in range(14)))
    hub.run("import", str(path))
    hub_address = start_listener(hub, 22000)
    laptop_address = start_listener(laptop, 22001)

    laptop.run("put", "seat", "old")
    phone.run("sync", "--peer", laptop_address)
    phone.run("sync")
    laptop.run("put", "seat", "new")
    for address in (laptop_address, hub_address):
        watch.run("sync", "--peer", address)
    if not IS_CONTROL:
        phone.run("sync", "--peer", hub_address)

    result = tablet.try_run("sync", "--peer", hub_address)
    is_refused = "too many unsent writes" in repr(result)
    require(is_refused or result.exit_code == 0, f"the sync succeeds or is refused: {result}")
    check_equal(is_refused, False, "the hub refuses the catch-up")


run_script(run_scenario)
