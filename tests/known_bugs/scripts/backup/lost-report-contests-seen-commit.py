"""A phone receives a laptop's commit, and writes offline under its reads. A restore loses the commit, and the laptop
reports it. A second restore keeps that report and loses only the phone's. The write then sets `contested`, although
its author had seen the commit. Both devices synchronize between the restores, which end at different points.

The control omits the second restore.
"""

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    location = cluster.create_location("backups")
    laptop, phone = (cluster.join_device(household, name) for name in ("laptop", "phone"))

    def end_archive():
        cluster.run("cluster", "backup", "--location", location)
        cluster.run("cluster", "stop-archive")

    def restore_cluster():
        cluster.replace_all_disks()
        cluster.run("cluster", "restore", "--location", location)

    end_archive()
    token = laptop.run("list", "rule/")["token"]
    laptop.submit_action({"request_id": "trip", "kind": "book", "executor": "none", "reads": [token]})
    phone.run("sync")
    require(phone.run("action", "status", "trip")["state"] == "committed", "the phone has the commit")
    phone.run("put", "rule/seat", "aisle")
    restore_cluster()
    laptop.run("sync")
    end_archive()
    phone.run("sync")
    if not IS_CONTROL:
        restore_cluster()
    for device in (phone, laptop, laptop):
        device.run("sync")
    require(laptop.get_values("rule/seat") == ["aisle"], "the laptop has the write")
    check_equal(laptop.run("action", "status", "trip")["contested"], False, "contested")


run_script(run_scenario)
