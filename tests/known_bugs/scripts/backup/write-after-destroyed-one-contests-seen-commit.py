"""A phone receives a laptop's commit. Offline it saves a photo, and then writes under the commit's reads. A restore
loses the commit, and damage destroys the photo. The phone's write sets `contested`, although it had seen the commit.

The control omits the damage.
"""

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
    (root / "photo").write_bytes(PHOTO)
    for device in (laptop, phone):
        device.run("sync")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    token = laptop.run("list", "rule/")["token"]
    action = {"request_id": "trip", "kind": "book", "executor": "none", "reads": [token]}
    require(laptop.submit_action(action)["state"] == "committed", "the action committed")
    laptop.run("sync")
    phone.run("sync")
    require(phone.run("action", "status", "trip")["state"] == "committed", "the phone has the commit")
    phone.run("put", "photo", "--file", root / "photo")
    phone.run("put", "rule/seat", "aisle")
    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)
    if not IS_CONTROL:
        damage_photo_page(phone)
    laptop.run("sync")
    phone.try_run("sync")  # It reports the destroyed write.
    for device in (phone, laptop):
        device.run("sync")
    require(laptop.get_values("rule/seat") == ["aisle"], "the laptop has the write")
    check_equal(laptop.run("action", "status", "trip")["contested"], False, "contested")


run_script(run_scenario)
