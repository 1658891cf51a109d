"""A sync that the cloud refuses still rebuilds a damaged store, which then never shows an item again.

The control omits that sync. With --removed, the device is removed and its household remains.
"""

import base64
import os
import sys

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
    laptop, phone = (cluster.join_device(household, name) for name in ("laptop", "phone"))
    value = base64.b64encode(os.urandom(15_000)).decode()
    laptop.run("put", "synced", "1")
    laptop.run("sync")
    laptop.run("put", "unsent", "1")
    # The damaged page holds only this payload, so every item is intact.
    laptop.submit_action({"request_id": "1", "kind": "book", "payload": value}, "--offline")
    damage_value(laptop, value)
    if "--removed" in sys.argv:
        phone.run("device", "remove", laptop.id)
    else:
        cluster.run("household", "delete", "--household", household, "--yes")
    require(laptop.try_run("verify").exit_code == 1, "verify finds the damage")
    export = laptop.try_run("export")
    require(export.exit_code == 0 and len(export.stdout.splitlines()) == 2, f"the export has both items: {export}")
    if not IS_CONTROL:
        print("sync:", laptop.try_run("sync", "--timeout", 10))
    check_equal(laptop.try_run("export").stdout, export.stdout, "the export")


run_script(run_scenario)
