"""Under fd4c218 a new tablet gets two devices' unsent writes from a peer, and later the positions of one device's.
It then saves a write. Before the upgrade its database loses the page of the state and another page that has no
write. The repair keeps the tablet's intact write.

In the control only the page of the state is lost. Needs FD4C218_HOMESTATE.
"""

import contextlib
import os
import signal
import sqlite3
import subprocess

from common import BINARY, IS_CONTROL, Cluster, Device, check_equal, require, run_script, start_process, wait_until

PAGE_BYTES = 4096
PEER_ADDRESS = "127.0.0.1:21900"
VALUE = "the only copy of this value"


def sync_peers(client, server):
    path = server.directory / "daemon.json"
    path.unlink(missing_ok=True)
    command = [server.binary, "serve", "--dir", server.directory, "--listen", PEER_ADDRESS]
    # Nothing listens at the proxy's port, so the daemon does not reach the cloud.
    env = {**server.env, "HOMESTATE_PROXY": "http://127.0.0.1:21901"}
    daemon = start_process(command, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_until(path.exists, 60, "the daemon")
    client.run("sync", "--peer", PEER_ADDRESS)
    daemon.terminate()
    daemon.wait(60)


def zero_root_pages(path, table_names):
    with contextlib.closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as connection:
        page_numbers = dict(connection.execute("SELECT name, rootpage FROM sqlite_master"))
    with open(path, "r+b") as database:
        for name in table_names:
            database.seek((page_numbers[name] - 1) * PAGE_BYTES)
            database.write(bytes(PAGE_BYTES))


def run_scenario(root):
    cluster = Cluster(root, node_count=1, binary=os.environ["FD4C218_HOMESTATE"])
    household = cluster.create_household()

    def join_device(name):
        device = Device(root, name, os.environ["FD4C218_HOMESTATE"])
        invite = cluster.run("household", "invite", "--household", household, "--member", name, "--role", "owner")
        device.run("join", "--name", name, invite["invite"])
        return device

    devices = phone, laptop, watch = [join_device(name) for name in ("phone", "laptop", "watch")]
    phone.run("put", "photo", os.urandom(20000).hex())
    for device in devices:
        device.run("sync")
    phone.run("put", "first", "value")
    sync_peers(phone, laptop)
    laptop.run("put", "second", "value")
    for value in ("old", "new"):
        phone.run("put", "third", value)
    sync_peers(phone, watch)
    sync_peers(watch, laptop)
    tablet = join_device("tablet")
    sync_peers(tablet, laptop)
    phone.run("sync")
    sync_peers(tablet, phone)
    tablet.run("put", "own", VALUE)

    path = tablet.directory / "store.sqlite"
    zero_root_pages(path, ["state"] if IS_CONTROL else ["state", "conflict_keys"])
    require(VALUE.encode() in path.read_bytes(), "the page of the write is intact")
    cluster.stop_nodes(signal.SIGTERM)
    cluster.binary = BINARY
    cluster.start_nodes()
    for device in (tablet, *devices):
        device.binary = BINARY
    for device in (tablet, *devices) * 2:
        device.try_run("sync")
    tablet.run("sync")
    check_equal(cluster.get_values(household, "own"), [VALUE], "the values of own")


run_script(run_scenario)
