# Known issue, rank 2: After a restore and an override, a second leaf's copy of an erasure flags a later put.
"""The cloud service erases a prefix, and later puts a key under it. A watch has only the erasure, and a speaker has the
put too. Both are leaves. After a restore without the archive the watch reports, the operator overrides the hold, and
the speaker reports. The key must have only that put.

With `--control` there is no override.
"""

import time

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    watch, speaker = (cluster.join_device(household, name, "--prefixes", "health/") for name in ("watch", "speaker"))
    cluster.create_passive_backup()
    for key in ("note", "health/old"):
        cluster.call_service(household, "put", key=key, value="earlier")
    cluster.call_service(household, "erase", prefix="health/")
    time.sleep(1.5)
    watch.run("sync")
    cluster.call_service(household, "put", key="health/allergy", value="penicillin")
    time.sleep(1.5)
    speaker.run("sync")
    require(speaker.get_values("health/allergy") == ["penicillin"], "the speaker has the put without a conflict")

    cluster.replace_all_disks()
    cluster.restore_without_archive(root / "passive")
    watch.try_run("sync", "--timeout", 3)
    if not IS_CONTROL:
        cluster.run("household", "override-restore-hold", "--household", household)
        watch.run("sync")
    for device in (speaker, watch):
        device.run("sync")
    check_equal(cluster.get_values(household, "health/allergy"), ["penicillin"], "health/allergy")


run_script(run_scenario)
