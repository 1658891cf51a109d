# Known issue, rank 2: A repair or a catch-up omits a superseded write under the reads of a commit. That sets
# `contested` even if its author had seen the commit.
"""A tablet receives a phone's commit, and then edits the rule that the action read twice. The phone repairs an
unrelated page. Its download omits the first edit, and it sets `contested`.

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
    laptop, phone, tablet = (cluster.join_device(household, name) for name in ("laptop", "phone", "tablet"))
    (root / "photo").write_bytes(PHOTO)
    laptop.run("put", "photo", "--file", root / "photo")
    for device in (laptop, phone, tablet):
        device.run("sync")
    reads = [phone.run("get", "rule")["token"]]
    phone.submit_action({"request_id": "booking", "kind": "book", "executor": "none", "reads": reads}, "--offline")
    phone.run("sync")
    tablet.run("sync")
    for value in ("first", "second"):
        tablet.run("put", "rule", value)
        tablet.run("sync")
    if not IS_CONTROL:
        damage_photo_page(phone)
    for device in (laptop, phone, tablet) * 2:
        device.run("sync")
    status = phone.run("action", "status", "booking")
    require(status["state"] == "committed", "the action committed")
    check_equal(status["contested"], False, "contested")


run_script(run_scenario)
