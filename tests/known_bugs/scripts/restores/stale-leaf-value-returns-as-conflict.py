# Known issue, rank 1: A restore without the archive loses a value of the cloud service that only leaves have.
"""The service writes a key three times. One leaf has the first value, and another the last. A restore without the
archive loses all three. After an override the outdated leaf reports first. Only the last value must remain.

With `--control` the current leaf reports first.
"""

from common import IS_CONTROL, Cluster, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household, location = cluster.create_household(), cluster.create_location("backups")
    watch, speaker = (cluster.join_device(household, name, "--prefixes", "rule/") for name in ("watch", "speaker"))
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    cluster.call_service(household, "put", key="memory/other", value="unsubscribed")
    for value, device in (("first", watch), ("second", None), ("third", speaker)):
        cluster.call_service(household, "put", key="rule/seat", value=value, overwrite=True)
        if device:
            device.run("sync")
    cluster.replace_all_disks()
    cluster.restore_without_archive(location)
    cluster.run("household", "override-restore-hold", "--household", household)
    for device in ((speaker, watch) if IS_CONTROL else (watch, speaker)) * 2:
        device.run("sync")
    check_equal(cluster.get_values(household, "rule/seat"), ["third"], "the item")


run_script(run_scenario)
