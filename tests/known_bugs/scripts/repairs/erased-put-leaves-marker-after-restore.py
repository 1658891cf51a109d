# Known issue, rank 2: An erased put's marker survives a restore, and flags a later put.
"""A laptop puts a key without having seen an erasure of its prefix, so the cloud flags the put. The cloud service
erases the prefix again, as the documentation advises, and then puts the key. Only a leaf receives those two. After a
restore without the archive and both reports, the key must have only the last put.

With `--control` the laptop has seen the first erasure before its put.
"""

import time

from common import IS_CONTROL, Cluster, check_equal, require, run_script

KEY = "health/allergy"


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    laptop = cluster.join_device(household, "laptop")
    watch = cluster.join_device(household, "watch", "--prefixes", "health/")
    cluster.call_service(household, "erase", prefix="health/")
    cluster.create_passive_backup()
    if IS_CONTROL:
        laptop.run("sync")
    laptop.run("put", KEY, "erased")
    laptop.run("sync")
    cluster.call_service(household, "erase", prefix="health/")
    cluster.call_service(household, "put", key=KEY, value="penicillin")
    time.sleep(1.5)
    watch.run("sync")
    require(watch.get_values(KEY) == ["penicillin"], "the leaf has the put without a conflict")

    cluster.replace_all_disks()
    cluster.restore_without_archive(root / "passive")
    for device in (laptop, watch, laptop):
        device.run("sync")
    check_equal(cluster.get_values(household, KEY), ["penicillin"], KEY)


run_script(run_scenario)
