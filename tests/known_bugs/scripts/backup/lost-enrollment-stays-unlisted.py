"""A device joins after the last backup at a second location, and first synchronizes after a restore from there. It has
an owner's access, and is in no device list.

In the control it synchronizes once before the restore, and so reports its own enrollment.
"""

import shutil

from common import IS_CONTROL, Cluster, Device, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    archive, second = cluster.create_location("archive"), cluster.create_location("second")
    for location in (archive, second):
        cluster.run("cluster", "backup", "--location", location)
    invite = cluster.run("household", "invite", "--household", household, "--member", "gisela", "--role", "owner")
    phone = Device(root, "phone")
    phone_id = phone.run("join", "--name", "phone", invite["invite"])["device"]
    if IS_CONTROL:
        phone.run("sync")

    cluster.replace_all_disks()
    shutil.rmtree(archive)
    cluster.run("cluster", "restore", "--location", second)
    for _ in range(2):
        phone.run("sync")
    devices = cluster.run("household", "inspect", "--household", household)["devices"]
    check_equal([listed["device"] for listed in devices], [phone_id], "the household's devices")


run_script(run_scenario)
