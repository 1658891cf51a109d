# Known issue, rank 2: A restore loses a `writers` rule and its relaxation. If that is reported after an override or by
# a repaired store, an allowed write stays in conflict with the value that it replaced.
"""An owner reserves a rule for owners and then lifts that restriction. A restore loses both policies. A member's
offline edit and the first policy arrive, and the operator overrides the hold. After the report of the second policy,
the value that the edit replaced stays as a conflict.

The control omits the override. With `--repair`, a repair of the last store's unrelated page replaces the override.
"""

import json
import sys

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    location = cluster.create_location("backups")
    laptop, phone = (cluster.join_device(household, name) for name in ("laptop", "phone"))
    tablet = cluster.join_device(household, "tablet", "member")
    phone.put_photo()
    phone.run("put", "rule", "first")
    for device in (phone, laptop, tablet):
        device.run("sync")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    for device, writers in ((laptop, {"rule": {"roles": ["owner"]}}), (phone, {})):
        device.run("sync")
        device.run("policy", "set", "-", stdin=json.dumps({"writers": writers}))
        device.run("sync")
    tablet.run("put", "rule", "second")
    cluster.replace_all_disks()
    archive = cluster.create_location("archive")
    cluster.run("cluster", "restore", "--location", location, "--new-lineage", "--archive", archive)
    cluster.service_token = (cluster.directory / "service.token").read_text().strip()
    for device in (tablet, laptop):
        device.run("sync")
    require(cluster.get_values(household, "rule") == ["first", "second"], "the first policy flags the edit")
    if not IS_CONTROL:
        if "--repair" in sys.argv:
            phone.damage_photo()
        else:
            cluster.run("household", "override-restore-hold", "--household", household)
    for device in (phone, laptop, tablet, phone):
        device.run("sync")
    check_equal(cluster.get_values(household, "rule"), ["second"], "the values of rule")


run_script(run_scenario)
