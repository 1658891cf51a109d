# Known issue, rank 2: After a deleted household's restore, a store under repair refuses reads and writes until the
# awaited device syncs.
"""A laptop's repair waits for an offline phone. The operator deletes the household, the laptop's sync reports that, and
the operator restores the household. After its next sync the laptop must again show its intact items and save writes.

With `--control` the laptop does not sync while the household is deleted.
"""

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    laptop, phone = (cluster.join_device(household, name) for name in ("laptop", "phone"))
    laptop.run("put", "door-code", "4711")
    cluster.run("cluster", "backup", "--location", cluster.create_location("backups"))
    for device in (laptop, phone):
        device.run("sync")
    photo = phone.put_random_value("photo")
    laptop.sync_peer(phone)
    laptop.run("put", "rule/seat", "aisle")
    laptop.damage_value(photo)
    laptop.try_run("sync", "--timeout", 5)
    require(laptop.get_values("door-code") == ["4711"], "the store under repair shows its items")

    cluster.run("household", "delete", "--household", household, "--yes")
    if not IS_CONTROL:
        result = laptop.try_run("sync", "--timeout", 5)
        require("was deleted" in result.stdout, f"the sync reports the deletion: {result}")
    cluster.run("cluster", "restore", "--household", household)
    for _ in range(2):
        result = laptop.try_run("sync", "--timeout", 5)
    require(phone.id in result.stdout, f"the cloud accepts the laptop, whose repair waits for the phone: {result}")
    results = [laptop.try_run("get", "door-code"), laptop.try_run("put", "note", "a")]
    check_equal([result.exit_code for result in results], [0, 0], f"the exits of get and put ({results[1]})")


run_script(run_scenario)
