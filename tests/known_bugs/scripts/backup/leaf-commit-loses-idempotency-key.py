# Known issue, rank 1: After a restore without an archive, a leaf uploads its lost commit without the idempotency key.
# Another device then commits that key, and the effect runs twice.
"""A watch commits an action with an idempotency key and runs its effect. A restore loses the commit, and the watch
synchronizes. The phone then submits an action with the same key, which must be refused as a duplicate.

With `--control` the watch is a full replica.
"""

from common import IS_CONTROL, Cluster, Device, check_equal, require, run_script, wait_until


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    phone, watch = cluster.join_device(household, "phone"), Device(root, "watch")
    invite = cluster.run("household", "invite", "--household", household, "--member", "gisela", "--role", "owner")
    watch.run("join", "--name", "watch", *([] if IS_CONTROL else ["--prefixes", "rule/"]), invite["invite"])
    watch.run("sync")
    location = cluster.create_location("backups")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    effects_path = root / "effects"

    def submit_booking(device):
        action = {"request_id": device.name, "kind": "book", "idempotency_key": "trip", "executor": "device"}
        return device.submit_action(action, "--timeout", 60, "--exec", f"echo {device.name} >> '{effects_path}'")

    require(submit_booking(watch)["state"] == "committed", "the watch's action is committed")
    watch.run("sync")
    cluster.replace_all_disks()
    archive = cluster.create_location("archive")
    cluster.run("cluster", "restore", "--location", location, "--new-lineage", "--archive", archive)

    def recover_commit():
        results = [device.try_run("sync", "--timeout", 10) for device in (watch, phone) * 2]
        results.append(phone.try_run("action", "status", "watch"))
        return all(result.exit_code == 0 for result in results)

    wait_until(recover_commit, 120, "the phone has the watch's commit")
    status = submit_booking(phone)
    require(status["state"] != "held", f"the phone's action is decided: {status}")
    check_equal(effects_path.read_text().split(), ["watch"], "the devices that ran the effect")
    check_equal(status["reason"], "duplicate", "the reason of the phone's refusal")


run_script(run_scenario)
