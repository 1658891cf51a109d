# Known issue, rank 3: After a restore without an archive, a damaged store waits for a leaf's write, and that leaf waits
# for the damaged store's report. Only the operator's override or a removal ends that.
"""A restore loses a watch's write, and the phone's copy of it is damaged. The phone's repair asks the watch for that
write. The watch is a leaf whose log the cloud has lost, so it cannot sync until the phone has reported.

With `--control` the operator overrides the hold.
"""

from common import IS_CONTROL, Cluster, Device, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    phone, watch = cluster.join_device(household, "phone"), Device(root, "watch")
    invite = cluster.run("household", "invite", "--household", household, "--member", "gisela", "--role", "owner")
    watch.run("join", "--name", "watch", "--prefixes", "photo", invite["invite"])
    watch.run("sync")
    location = cluster.create_location("backups")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    watch.put_photo()
    phone.run("sync")
    phone.run("put", "rule/seat", "aisle")
    phone.run("sync")
    phone.damage_photo()
    cluster.replace_all_disks()
    archive = cluster.create_location("archive")
    cluster.run("cluster", "restore", "--location", location, "--new-lineage", "--archive", archive)
    if IS_CONTROL:
        cluster.run("household", "override-restore-hold", "--household", household)
    for device in (phone, watch) * 4:
        device.try_run("sync", "--timeout", 10)
    print(phone.try_run("get", "rule/seat"))
    check_equal(phone.try_run("get", "rule/seat").exit_code, 0, "the exit code of the phone's read")


run_script(run_scenario)
