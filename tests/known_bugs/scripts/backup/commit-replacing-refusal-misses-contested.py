"""The gate commits a laptop's held action while the laptop is offline, and a restore loses that commit. After an
override a tablet writes under its reads, and the laptop cancels it. A phone then reports the commit, which
replaces the refusal. It never becomes `contested`, although the tablet had not seen it.

The control omits the cancellation.
"""

from common import IS_CONTROL, Cluster, check_equal, require, run_script, wait_until


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    location = cluster.create_location("backups")
    laptop, phone, tablet = (cluster.join_device(household, name) for name in ("laptop", "phone", "tablet"))

    def wait_for_state(device, state):
        def has_state():
            device.run("sync")
            return device.run("action", "status", "trip")["state"] == state

        wait_until(has_state, 60, f"the state {state} on {device.name}")

    laptop.run("sync")
    token = laptop.run("list", "rule/")["token"]
    action = {"request_id": "trip", "kind": "book", "executor": "none", "reads": [token], "fresh_from": [phone.id]}
    require(laptop.submit_action(action, "--timeout", 2)["state"] == "held", "the action is held")
    laptop.run("sync")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    wait_for_state(phone, "committed")

    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)
    tablet.run("put", "rule/seat", "aisle")
    tablet.run("sync")
    cluster.run("household", "override-restore-hold", "--household", household)
    if not IS_CONTROL:
        laptop.run("action", "cancel", "trip")
        wait_for_state(laptop, "refused")
    phone.run("sync")
    wait_for_state(laptop, "committed")
    laptop.run("sync")
    check_equal(laptop.run("action", "status", "trip")["contested"], True, "contested")


run_script(run_scenario)
