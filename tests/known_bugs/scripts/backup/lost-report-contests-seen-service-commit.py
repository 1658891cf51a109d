"""A device reports a commit of the cloud service that a restore has lost, and later writes offline under its reads.
A second restore loses that report. The write sets `contested`, although its author had seen the commit.

The control omits the second restore.
"""

from common import IS_CONTROL, Cluster, check_equal, require, run_script

OVERWRITE_COUNT = 100


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    location = cluster.create_location("backups")
    phone = cluster.join_device(household, "phone")

    def end_archive():
        cluster.run("cluster", "backup", "--location", location)
        cluster.run("cluster", "stop-archive")

    def restore_cluster():
        cluster.replace_all_disks()
        cluster.run("cluster", "restore", "--location", location)

    def get_contested():
        return cluster.call_service(household, "action/status", request_id="trip")["contested"]

    end_archive()
    # A report omits the overwritten writes, so the commit gets a lower position in the restored log.
    for index in range(OVERWRITE_COUNT):
        cluster.call_service(household, "put", key="counter", value=str(index))
    token = cluster.call_service(household, "list", prefix="rule/")["token"]
    action = {"request_id": "trip", "kind": "book", "executor": "none", "reads": [token]}
    require(cluster.call_service(household, "action/submit", action=action)["state"] == "committed", "the commit")
    phone.run("sync")
    restore_cluster()
    end_archive()
    phone.run("sync")
    require(phone.run("action", "status", "trip")["state"] == "committed", "the phone has the commit")
    phone.run("put", "rule/seat", "aisle")
    if not IS_CONTROL:
        restore_cluster()
    phone.run("sync")
    require(cluster.get_values(household, "rule/seat") == ["aisle"], "the cloud has the write")
    check_equal(get_contested(), False, "contested")


run_script(run_scenario)
