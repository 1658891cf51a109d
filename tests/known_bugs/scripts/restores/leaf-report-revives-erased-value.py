# Known issue, rank 1: A lagging leaf's report brings back an erased value, unflagged.
"""The service puts a value, which a watch (a leaf) receives. The value is erased, which a second leaf receives. A
restore without the archive loses both. The operator overrides the hold, and the watch syncs before the other leaf.
Once both have synchronized, the value must be erased.

With `--control` the other leaf syncs first.
"""

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household, location = cluster.create_household(), cluster.create_location("backups")
    watch, speaker = (cluster.join_device(household, name, "--prefixes", "health/") for name in ("watch", "speaker"))
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    cluster.call_service(household, "put", key="health/diagnosis", value="private")
    watch.run("sync")
    speaker.run("sync")
    speaker.run("erase", "health/", "--wait")
    speaker.run("sync")
    require(speaker.get_values("health/diagnosis") == [], "the speaker has the erasure")
    cluster.replace_all_disks()
    cluster.restore_without_archive(location)
    cluster.run("household", "override-restore-hold", "--household", household)
    for device in ((speaker, watch) if IS_CONTROL else (watch, speaker)) * 2:
        device.run("sync")
    values = cluster.get_values(household, "health/diagnosis"), speaker.get_values("health/diagnosis")
    check_equal(values, ([], []), "the erased item in the cloud and on the device that erased it")


run_script(run_scenario)
