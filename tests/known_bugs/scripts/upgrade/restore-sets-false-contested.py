"""After a cloud restore, the very write that an action read marks that action as contested."""

from common import IS_CONTROL, check_equal, run_test, sync_all


def test_read_write_does_not_set_contested(cluster):
    laptop, phone = cluster.join_devices("laptop", "phone")
    cluster.create_backup()
    sync_all(laptop, phone)
    cluster.start_archive_outage()
    phone.run("put", "rule/seat", "aisle")
    sync_all(phone, laptop)
    action = {"request_id": "trip", "kind": "book", "reads": [laptop.run("get", "rule/seat")["token"]]}
    check_equal(laptop.submit_action(action)["state"], "committed", "action state")
    sync_all(phone, laptop)
    check_equal(laptop.get_action("trip")["contested"], False, "contested before the restore")
    if not IS_CONTROL:
        cluster.restore_backup()
    for index in range(20):
        cluster.call_service("put", key=f"note/{index}", value="text")
    sync_all(phone, laptop)
    check_equal(laptop.get_values("rule/seat"), ["aisle"], "values of rule/seat")
    is_contested = laptop.get_action("trip")["contested"]
    return (
        not is_contested,
        f"expected contested False (the key has one write, which the action read), got {is_contested}",
    )


run_test(test_read_write_does_not_set_contested)
