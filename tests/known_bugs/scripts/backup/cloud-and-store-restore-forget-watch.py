"""A concurrent write sets no `contested` once both the cloud and the submitter's store are restored.

The control leaves out the cloud's restore.
"""

import json
import shutil

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root)
    location, household = cluster.create_location("backups"), cluster.create_household()
    laptop, phone = (cluster.join_device(household, name) for name in ("laptop", "phone"))
    for device in (laptop, phone):
        device.run("sync")
    backup = shutil.copytree(laptop.directory, root / "laptop-backup")
    phone.run("put", "rule/red-eye", "no")
    booking = {"request_id": "trip", "kind": "book", "reads": [laptop.run("list", "rule/")["token"]]}
    status = laptop.run("action", "submit", "-", stdin=json.dumps(booking))
    require(status["state"] == "committed", "the booking has committed")
    cluster.run("cluster", "backup", "--location", location)
    if not IS_CONTROL:
        cluster.stop_nodes()
        cluster.replace_all_disks()
        cluster.run("cluster", "restore", "--location", location)
    shutil.rmtree(laptop.directory)
    shutil.copytree(backup, laptop.directory)
    for device in (laptop, phone, laptop, phone, laptop):
        device.run("sync")
    check_equal(laptop.run("action", "status", "trip")["contested"], True, "contested")


run_script(run_scenario)
