"""A restore loses a `writers` policy, and a member overwrites an owner's archived value twice during the hold. After a
second restore the laptop that has the policy repairs a page of an unrelated value, and reports. The owner's value
does not return beside the forbidden write, and no replica has it any longer.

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
    laptop.run("put", "allergy", "peanuts")
    sync_devices(laptop, phone, tablet)
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    laptop.run("policy", "set", "-", stdin=json.dumps({"writers": {"allergy": {"roles": ["owner"]}}}))
    sync_devices(laptop)

    def restore_cluster():
        cluster.replace_all_disks()
        cluster.run("cluster", "restore", "--location", location)

    restore_cluster()
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    for value in ("first", "forbidden"):
        tablet.run("put", "allergy", value)
        sync_devices(tablet)
    restore_cluster()
    sync_devices(tablet)
    if not IS_CONTROL:
        damage_photo_page(laptop)
    sync_devices(laptop, phone, laptop)
    check_equal(cluster.get_values(household, "allergy"), ["forbidden", "peanuts"], "the values of allergy")


run_script(run_scenario)
