# Known issue, rank 1: A restore without a continuous archive loses a device's enrollment, and `replace-device-issuer`
# runs before any store has reported it. The device is locked out, with its writes.
"""A device joins after the last backup at a second location. After a restore from there the device issuer is replaced
before that device returns. It can then neither renew nor report, and its confirmed write never reaches the cloud.

The control does not replace the issuer.
"""

import shutil

from common import IS_CONTROL, Cluster, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    archive, second = cluster.create_location("archive"), cluster.create_location("second")
    for location in (archive, second):
        cluster.run("cluster", "backup", "--location", location)
    phone = cluster.join_device(household, "phone")
    phone.run("put", "rule", "confirmed")
    phone.run("sync")

    cluster.replace_all_disks()
    shutil.rmtree(archive)
    cluster.run("cluster", "restore", "--location", second)
    if not IS_CONTROL:
        print("replace-device-issuer:", cluster.try_run("cluster", "replace-device-issuer"))
    if (result := phone.try_run("sync")).exit_code != 0:
        print("sync:", result)
        invite = cluster.run("household", "invite", "--household", household, "--member", "gisela", "--role", "owner")
        print("join with a new invite:", phone.try_run("join", "--name", "phone", invite["invite"]))
        print("sync:", phone.try_run("sync"))
    check_equal(cluster.get_values(household, "rule"), ["confirmed"], "the phone's write in the cloud")


run_script(run_scenario)
