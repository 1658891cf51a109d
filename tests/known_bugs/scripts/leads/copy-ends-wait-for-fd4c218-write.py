# Known issue, rank 1: A repair has no record of the peers that have a damaged write, as when 0.2.0 saved it. A copy of
# such a peer's store ends the wait, and later writes are uploaded without it.
"""A copy of a peer's store ends a repair's wait for a write that fd4c218 saved and sent to the original.

In the control the original synchronizes in place of the copy. Needs FD4C218_HOMESTATE.
"""

import base64
import os
import shutil

from common import BINARY, IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1, binary=os.environ["FD4C218_HOMESTATE"])
    household = cluster.create_household()
    laptop, hub = (cluster.join_device(household, name) for name in ("laptop", "hub"))
    shutil.copytree(hub.directory, root / "copy")
    value = base64.b64encode(os.urandom(15_000)).decode()
    laptop.run("put", "itinerary", value)
    daemon, endpoint = hub.start_daemon("--offline", "--listen", "127.0.0.1:0")
    laptop.run("sync", "--peer", endpoint["listen_address"])
    daemon.terminate()
    daemon.wait(60)
    cluster.stop_nodes()
    cluster.binary = laptop.binary = hub.binary = BINARY
    cluster.start_nodes()
    laptop.run("put", "trip", "see itinerary")
    path = laptop.directory / "store.sqlite"
    path.write_bytes(path.read_bytes().replace(value[7000:7024].encode(), bytes(24)))
    require(laptop.try_run("verify").exit_code == 1, "verify finds the damage")
    laptop.try_run("sync", "--timeout", 5)
    require(not cluster.get_values(household, "trip"), "the repair waits for the hub")
    if not IS_CONTROL:
        hub.directory = root / "copy"
    hub.run("sync")
    laptop.try_run("sync", "--timeout", 20)
    if cluster.get_values(household, "trip"):
        check_equal(len(cluster.get_values(household, "itinerary")), 1, "the cloud's version count of the dependency")


run_script(run_scenario)
