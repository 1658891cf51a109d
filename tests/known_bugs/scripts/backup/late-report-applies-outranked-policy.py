"""A restore loses a policy that forbids members to write `seat`, and an owner then sets one that allows it. The lost
policy is reported after a second restore, and is outranked. A member's allowed, confirmed overwrite follows. Another
late report then returns the overwritten value as a conflict.

In the control that last store reports before the member's write.
"""

import json

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def sync_devices(*devices):
    for device in devices:
        device.run("sync")


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    location = cluster.create_location("backups")
    laptop, phone = (cluster.join_device(household, name) for name in ("laptop", "phone"))
    tablet = cluster.join_device(household, "tablet", "member")

    def end_archive():
        cluster.run("cluster", "backup", "--location", location)
        cluster.run("cluster", "stop-archive")

    def restore_with_override(*reporting_devices):
        cluster.replace_all_disks()
        cluster.run("cluster", "restore", "--location", location)
        sync_devices(*reporting_devices)
        cluster.run("household", "override-restore-hold", "--household", household)

    end_archive()
    laptop.run("put", "seat", "window")
    sync_devices(laptop, phone, tablet)
    laptop.run("policy", "set", "-", stdin=json.dumps({"writers": {"seat": {"roles": ["owner"]}}}))
    sync_devices(laptop)
    restore_with_override(phone, tablet)
    phone.run("policy", "set", "-", stdin="{}")
    sync_devices(phone, tablet)

    end_archive()
    phone.run("put", "note", "unrelated")
    sync_devices(phone)
    restore_with_override(tablet)
    sync_devices(laptop, laptop, tablet)
    if IS_CONTROL:
        sync_devices(phone)
    tablet.run("put", "seat", "aisle")
    sync_devices(tablet)
    require(cluster.get_values(household, "seat") == ["aisle"], "the cloud accepted the member's write")
    sync_devices(phone)
    check_equal(cluster.get_values(household, "seat"), ["aisle"], "the values of seat")


run_script(run_scenario)
