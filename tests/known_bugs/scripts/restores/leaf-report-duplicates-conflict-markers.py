# Known issue, rank 2: A leaf's report duplicates the kept value of a forbidden write.
"""A leaf makes a write that a `writers` rule forbids, and receives the conflict. A restore without the archive loses
that, and the only full replica is removed. After the leaf's report the conflict must have each version once.

With `--control` the full replica reports too.
"""

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household, location = cluster.create_household(), cluster.create_location("backups")
    laptop = cluster.join_device(household, "laptop")
    laptop.run("put", "rule/seat", "aisle")
    laptop.run("sync")
    watch = cluster.join_device(household, "watch", "--prefixes", "rule/", member="kim", role="member")
    watch.run("get", "rule/seat")
    laptop.set_policy({"writers": {"rule/": {"roles": ["owner"]}}})
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    cluster.call_service(household, "put", key="memory/other", value="unsubscribed")
    watch.run("put", "rule/seat", "window")
    for device in (watch, watch, laptop):
        device.run("sync")
    require(cluster.get_values(household, "rule/seat") == ["aisle", "window"], "the forbidden write is flagged")
    cluster.replace_all_disks()
    cluster.restore_without_archive(location)
    if IS_CONTROL:
        laptop.run("sync")
    else:
        cluster.run("household", "remove-device", "--household", household, laptop.id)
    watch.run("sync")
    check_equal(cluster.get_values(household, "rule/seat"), ["aisle", "window"], "the conflict")


run_script(run_scenario)
