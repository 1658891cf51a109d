"""A repair sends a held action at once, although a peer still has the damaged write that precedes it.

The control saves the later write with `put`, which waits for the peer.
"""

import base64
import os

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def damage_value(device, value):
    """Overwrites 16 bytes of `value` in store.sqlite."""
    path = device.directory / "store.sqlite"
    content = bytearray(path.read_bytes())
    offset = content.find(value[len(value) // 2 :][:24].encode())
    require(offset > 0, "store.sqlite contains the value")
    content[offset : offset + 16] = bytes(16)
    path.write_bytes(content)


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    laptop, hub = (cluster.join_device(household, name) for name in ("laptop", "hub"))
    value = base64.b64encode(os.urandom(15_000)).decode()
    laptop.run("put", "itinerary", value)
    daemon, endpoint = hub.start_daemon("--offline", "--listen", "127.0.0.1:0")
    laptop.run("sync", "--peer", endpoint["listen_address"])
    daemon.terminate()
    daemon.wait(60)
    if IS_CONTROL:
        laptop.run("put", "trip", "see itinerary")
    else:
        action = {"request_id": "1", "kind": "book", "writes": [{"key": "trip", "value": "see itinerary"}]}
        require(laptop.submit_action(action, "--offline")["state"] == "held", "the action is held")
    damage_value(laptop, value)
    for _ in range(2):
        laptop.try_run("sync", "--timeout", 5)
    if cluster.get_values(household, "trip"):
        check_equal(len(cluster.get_values(household, "itinerary")), 1, "the cloud's version count of the dependency")


run_script(run_scenario)
