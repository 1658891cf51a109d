"""A restore loses a put and a `writers` policy. A phone reports the put, and its owner deletes the item. A member then
writes it, which the lost policy forbids. The laptop that has the policy repairs a page of an unrelated value, and
reports. The deleted value returns beside the member's write, in place of the owner's delete.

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

    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)
    sync_devices(phone)
    phone.run("delete", "door-code")
    sync_devices(phone, tablet)
    tablet.run("put", "door-code", "forbidden")
    sync_devices(tablet)
    if not IS_CONTROL:
        damage_photo_page(laptop)
    sync_devices(laptop, laptop)
    check_equal(cluster.get_values(household, "door-code"), ["<deleted>", "forbidden"], "the values of door-code")


run_script(run_scenario)
