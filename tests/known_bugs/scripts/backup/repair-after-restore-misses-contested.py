"""A restore loses a laptop's commit, and a phone that has not seen it uploads a write under its reads. The laptop
then repairs a page of an unrelated value, which loses nothing. Its commit never becomes `contested`.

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
    laptop.run("put", "photo", "--file", root / "photo")
    for device in (laptop, phone):
        device.run("sync")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    token = laptop.run("list", "rule/")["token"]
    action = {"request_id": "trip", "kind": "book", "executor": "none", "reads": [token]}
    require(laptop.submit_action(action)["state"] == "committed", "the action committed")
    laptop.run("sync")
    phone.run("put", "rule/seat", "aisle")
    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)
    if not IS_CONTROL:
        damage_photo_page(laptop)
    for device in (phone, laptop, phone, laptop):
        device.run("sync")
    require(laptop.get_values("rule/seat") == ["aisle"], "the laptop has the write")
    check_equal(laptop.run("action", "status", "trip")["contested"], True, "contested")


run_script(run_scenario)
