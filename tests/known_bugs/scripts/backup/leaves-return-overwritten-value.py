# Known issue, rank 2: A restore without an archive loses a leaf's write and another leaf's two overwrites, and no full
# replica has them. If the overwriting leaf synchronizes first, the overwritten value returns as a conflict.
"""Each leaf uploads only its live values, so the log lacks the overwrite that links the last value to the first.

With `--control` the leaves synchronize in the order of their writes.
"""

import json

from common import IS_CONTROL, Cluster, Device, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    phone, watch, ring = cluster.join_device(household, "phone"), Device(root, "watch"), Device(root, "ring")
    for name, leaf in (("watch", watch), ("ring", ring)):
        invite = cluster.run("household", "invite", "--household", household, "--member", "gisela", "--role", "owner")
        leaf.run("join", "--name", name, "--prefixes", "rule/", invite["invite"])
        leaf.run("sync")
    location = cluster.create_location("backups")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    watch.run("put", "rule/seat", "window")
    watch.run("sync")
    ring.run("sync")
    for value in ("middle", "aisle"):
        ring.run("put", "rule/seat", value, "--replaces", ring.run("get", "rule/seat")["token"])
        ring.run("sync")
    cluster.replace_all_disks()
    archive = cluster.create_location("archive")
    cluster.run("cluster", "restore", "--location", location, "--new-lineage", "--archive", archive)
    for device in (phone, *((watch, ring) if IS_CONTROL else (ring, watch)), phone):
        device.run("sync")
    versions = json.loads(phone.try_run("get", "rule/seat").stdout)["versions"]
    check_equal([version["value"] for version in versions], ["aisle"], "the values on the phone")


run_script(run_scenario)
