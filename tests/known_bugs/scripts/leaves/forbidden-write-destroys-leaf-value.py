# Known issue, rank 1: After a restore without the archive, a leaf drops its only copy of a confirmed value if an unsent
# write hides it. If the cloud then flags that write as forbidden, the value does not return beside it.
"""A leaf has the only copy of a confirmed value after a restore without the archive. A removed phone's unsent
overwrite, which the leaf has relayed, hides it. The cloud flags that overwrite, so the value must return beside it.

With `--policy` the overwrite is the leaf's own, and a `writers` rule that the operator sets after the restore forbids
it. With `--control` there is no restore.
"""

import json
import sys
import time

from common import IS_CONTROL, Cluster, check_equal, require, run_script

IS_POLICY = "--policy" in sys.argv


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    phone = cluster.join_device(household, "phone")
    watch = cluster.join_device(household, "watch", "--prefixes", "rule/", member="kim", role="member")
    cluster.create_passive_backup()
    cluster.call_service(household, "put", key="rule/limit", value="confirmed")
    time.sleep(1.5)
    for device in (phone, watch):
        device.run("sync")
    require(watch.get_values("rule/limit") == ["confirmed"], "the leaf has the value")
    (watch if IS_POLICY else phone).run("put", "rule/limit", "forbidden")
    if not IS_POLICY:
        watch.sync_peer(phone)

    if not IS_CONTROL:
        cluster.replace_all_disks()
        cluster.restore_without_archive(root / "passive")
    cluster.run("household", "remove-device", "--household", household, phone.id)
    if IS_POLICY:
        policy = json.dumps({"writers": {"rule/": {"roles": ["owner"]}}})
        cluster.run("household", "policy", "--household", household, "-", stdin=policy)
    for _ in range(2):
        watch.run("sync")
    check_equal(cluster.get_values(household, "rule/limit"), ["confirmed", "forbidden"], "rule/limit")


run_script(run_scenario)
