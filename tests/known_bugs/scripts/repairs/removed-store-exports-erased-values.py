# Known issue, rank 1: A store whose device is removed during its repair exports erased values and a deleted private
# scope.
"""A laptop's repair waits for an offline phone. The owner erases a prefix and deletes a private scope, and the laptop
downloads both erasures. The owner then removes the laptop. Its `export` must print neither erased value.

With `--control` the laptop is not damaged.
"""

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    laptop, phone, tablet = (cluster.join_device(household, name) for name in ("laptop", "phone", "tablet"))
    tablet.run("scope", "create", "diary", "--member", "gisela")
    tablet.run("sync")
    tablet.run("put", "health/diagnosis", "ERASED-DIAGNOSIS")
    tablet.run("put", "monday", "ERASED-DIARY", "--scope", "diary")
    for device in (tablet, laptop, phone):
        device.run("sync")
    photo = phone.put_random_value("photo")
    laptop.sync_peer(phone)
    laptop.run("put", "rule/seat", "aisle")
    if not IS_CONTROL:
        laptop.damage_value(photo)
    laptop.try_run("sync", "--timeout", 5)
    tablet.run("erase", "health/")
    tablet.run("scope", "delete", "diary")
    laptop.try_run("sync", "--timeout", 5)

    tablet.run("device", "remove", laptop.id)
    result = laptop.try_run("sync")
    require("was removed" in result.stdout, f"the sync reports the removal: {result}")
    output = laptop.try_run("export").stdout + laptop.try_run("export", "--scope", "diary").stdout
    check_equal([line for line in output.splitlines() if "ERASED" in line], [], "the exported lines with erased values")


run_script(run_scenario)
