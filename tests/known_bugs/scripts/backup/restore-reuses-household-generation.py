"""A cluster restore skips the hold of a household that was restored alone before `move-archive`.

Trigger: `household delete` and `cluster restore --household`, at any time before the move. The control leaves them out.
"""

import time

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root)
    first_location, second_location = cluster.create_location("first"), cluster.create_location("second")
    household = cluster.create_household()
    phone, laptop = cluster.join_device(household, "phone"), cluster.join_device(household, "laptop")
    phone.run("put", "rule/flights", "red-eye allowed")
    phone.run("sync")
    cluster.run("cluster", "backup", "--location", first_location)
    if not IS_CONTROL:
        cluster.run("household", "delete", "--household", household, "--yes")
        cluster.run("cluster", "restore", "--household", household)
    for device in (phone, laptop, phone, laptop):
        device.run("sync")
    require(cluster.run("household", "inspect", "--household", household)["restore_hold"] is None, "the hold ended")
    cluster.run("cluster", "move-archive", "--location", second_location)
    stale_token = laptop.run("get", "rule/flights")["token"]
    time.sleep(3)

    # The location is unavailable, which makes the archive's lag at the loss of the cluster deterministic.
    second_location.rename(root / "unmounted")
    second_location.touch()
    effect_log = root / "effects.log"
    handler = ("--exec", f"cat > /dev/null; echo effect >> {effect_log}")
    payment = {"request_id": "payment", "kind": "pay", "executor": "device", "idempotency_key": "invoice-17"}
    phone.run("put", "rule/flights", "no red-eye")
    require(phone.submit_action(payment, *handler)["state"] == "committed", "the phone's payment committed")
    phone.run("sync")
    cluster.stop_nodes()
    second_location.unlink()
    (root / "unmounted").rename(second_location)
    cluster.replace_all_disks()
    print("restore:", cluster.run("cluster", "restore", "--location", second_location))
    print("restore_hold:", cluster.run("household", "inspect", "--household", household)["restore_hold"])

    # The phone is active and has not reported, so the gate must hold both actions.
    booking = laptop.submit_action({"request_id": "booking", "kind": "book", "reads": [stale_token]}, "--timeout", 5)
    repeated_payment = laptop.submit_action(payment, *handler, "--timeout", 5)
    check_equal(
        {
            "stale_booking": booking["state"],
            "repeated_payment": repeated_payment["state"],
            "effect_count": len(effect_log.read_text().split()),
        },
        {"stale_booking": "held", "repeated_payment": "held", "effect_count": 1},
        "before the phone's report",
    )


run_script(run_scenario)
