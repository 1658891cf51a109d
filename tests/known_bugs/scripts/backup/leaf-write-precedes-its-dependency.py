# Known issue, rank 1: A restore without an archive loses two leaves' writes, one of which depends on the other, and no
# full replica has them. Between the two leaves' reports, replicas may show the later write without the earlier one.
"""Leaves report in the order of their ids, and each uploads only its own writes.

With `--control` the leaf with the lower id saves the earlier write.
"""

from common import IS_CONTROL, Cluster, Device, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    phone, leaves = cluster.join_device(household, "phone"), [Device(root, "watch"), Device(root, "ring")]
    for leaf in leaves:
        invite = cluster.run("household", "invite", "--household", household, "--member", "gisela", "--role", "owner")
        leaf.id = leaf.run("join", "--name", leaf.name, "--prefixes", "rule/", invite["invite"])["device"]
        leaf.run("sync")
    leaves.sort(key=lambda leaf: leaf.id)
    location = cluster.create_location("backups")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    for leaf, key in zip(leaves if IS_CONTROL else leaves[::-1], ("rule/earlier", "rule/later"), strict=True):
        leaf.run("sync")
        leaf.run("put", key, "saved")
        leaf.run("sync")
    cluster.replace_all_disks()
    archive = cluster.create_location("archive")
    cluster.run("cluster", "restore", "--location", location, "--new-lineage", "--archive", archive)
    for device in (phone, leaves[0], phone):
        device.try_run("sync", "--timeout", 10)
    if phone.get_values("rule/later"):
        check_equal(phone.get_values("rule/earlier"), ["saved"], "the values of rule/earlier on the phone")


run_script(run_scenario)
