"""A store that fd4c218 synchronized is rolled back and upgraded, and a restore hold awaits it until the override.

Needs FD4C218_HOMESTATE.
"""

import os
import shutil

from common import BINARY, Cluster, Device, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, binary=os.environ["FD4C218_HOMESTATE"])
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.run("cluster", "backup", "--location", location)
    phone = Device(root, "phone", os.environ["FD4C218_HOMESTATE"])
    invite = cluster.run("household", "invite", "--household", household, "--member", "gisela", "--role", "owner")
    phone.run("join", "--name", "phone", invite["invite"])
    phone.run("sync")
    shutil.copytree(phone.directory, root / "phone-backup")
    cluster.run("cluster", "backup", "--location", location)
    location.rename(root / "unreachable")
    location.touch()

    phone.run("put", "rule", "no red-eye flights")
    phone.run("sync")
    require(cluster.get_values(household, "rule"), "the cloud has the put")
    cluster.stop_nodes()
    location.unlink()
    (root / "unreachable").rename(location)
    cluster.binary = BINARY
    cluster.replace_all_disks()
    archive = cluster.create_location("next")
    cluster.run("cluster", "restore", "--location", location, "--new-lineage", "--archive", archive)
    cluster.service_token = (cluster.directory / "service.token").read_text().strip()
    require(cluster.get_values(household, "rule") == [], "the restore lost the put")

    shutil.rmtree(phone.directory)
    shutil.copytree(root / "phone-backup", phone.directory)
    phone.binary = BINARY
    phone.run("sync")
    report = cluster.run("household", "inspect", "--household", household)
    check_equal(report["restore_hold"] is not None, True, "the household is held")
    check_equal(report["incomplete_reports"], [phone.run("status")["device"]], "the incomplete reports")
    cluster.run("household", "override-restore-hold", "--household", household)
    hold = cluster.run("household", "inspect", "--household", household)["restore_hold"]
    check_equal(hold, None, "the hold after the override")


run_script(run_scenario)
