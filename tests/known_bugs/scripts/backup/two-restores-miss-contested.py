# Known issue, rank 2: After two restores `contested` can be wrong if the writer has not noted which log it read, as
# under 0.2.0 or with over 384 lost commits.
"""A restore loses a laptop's commit. A phone that runs fd4c218 reads the restored log beyond that commit's position,
and writes offline under its reads. A second restore ends at the same point before the laptop has synchronized. The
write does not set `contested`, although its author never saw the commit.

In the control the phone runs the current release. Needs FD4C218_HOMESTATE.
"""

import os
import shutil

from common import BINARY, IS_CONTROL, Cluster, Device, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    location = cluster.create_location("backups")
    laptop = cluster.join_device(household, "laptop")
    phone = Device(root, "phone", BINARY if IS_CONTROL else os.environ["FD4C218_HOMESTATE"])
    invite = cluster.run("household", "invite", "--household", household, "--member", "gisela", "--role", "owner")
    phone.run("join", "--name", "phone", invite["invite"])
    phone.run("sync")

    def restore_cluster(source, *options):
        cluster.replace_all_disks()
        cluster.run("cluster", "restore", "--location", source, *options)

    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    copy = shutil.copytree(location, root / "copy")
    token = laptop.run("list", "rule/")["token"]
    laptop.submit_action({"request_id": "trip", "kind": "book", "executor": "none", "reads": [token]})
    restore_cluster(location)
    phone.run("sync")
    for index in range(20):
        phone.run("put", f"note/{index}", "text")
    phone.run("sync")
    phone.run("put", "rule/seat", "aisle")
    restore_cluster(copy, "--allow-gaps")
    for device in (phone, laptop, laptop):
        device.run("sync")
    require(laptop.get_values("rule/seat") == ["aisle"], "the laptop has the write")
    check_equal(laptop.run("action", "status", "trip")["contested"], True, "contested")


run_script(run_scenario)
