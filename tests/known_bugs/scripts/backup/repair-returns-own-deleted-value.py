"""A laptop puts an item, sets a `writers` policy, and deletes the item offline. A restore loses the put and the policy,
and a member overwrites the item. The laptop repairs a page of an unrelated value, and reports. The value that it
has itself deleted returns.

The control omits the damage.
"""

import json
import random

from common import IS_CONTROL, Cluster, check_equal, require, run_script

PHOTO = random.Random(1).randbytes(20000)


def damage_photo_page(device):
    path = device.directory / "store.sqlite"
    content = path.read_bytes()
    for offset in (10000, 11000):
        content = content.replace(PHOTO[offset : offset + 32], bytes(32))
    path.write_bytes(content)
    require(device.try_run("verify").exit_code == 1, "verify found the damage")


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    location = cluster.create_location("backups")
    laptop, phone = (cluster.join_device(household, name) for name in ("laptop", "phone"))
    tablet = cluster.join_device(household, "tablet", "member")

    def sync_devices(*devices):
        for device in devices:
            device.run("sync")

    (root / "photo").write_bytes(PHOTO)
    laptop.run("put", "photo", "--file", root / "photo")
    sync_devices(laptop)
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    laptop.run("put", "door-code", "revoked")
    sync_devices(laptop, phone, tablet)
    laptop.run("policy", "set", "-", stdin=json.dumps({"writers": {"door-code": {"roles": ["owner"]}}}))
    sync_devices(laptop)
    laptop.run("delete", "door-code")

    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)
    tablet.run("put", "door-code", "forbidden")
    sync_devices(tablet)
    if not IS_CONTROL:
        damage_photo_page(laptop)
    sync_devices(laptop, laptop)
    check_equal(cluster.get_values(household, "door-code"), ["<deleted>", "forbidden"], "the values of door-code")


run_script(run_scenario)
