"""A write that is concurrent with a commit reaches a restored cloud before the commit is reported."""

from common import IS_CONTROL, check_equal, run_test, sync_all


def test_concurrent_write_sets_contested(cluster):
    laptop, phone = cluster.join_devices("laptop", "phone")
    laptop.run("put", "rule/seat", "aisle")
    cluster.create_backup()
    sync_all(laptop, phone)
    cluster.start_archive_outage()
    phone.run("put", "rule/seat", "window")
    laptop.import_items((f"note/{index}", "text") for index in range(30))
    laptop.sync()
    action = {"request_id": "device", "kind": "book", "reads": [laptop.run("get", "rule/seat")["token"]]}
    check_equal(laptop.submit_action(action)["state"], "committed", "state of the device's action")
    action = {
        "request_id": "service",
        "kind": "book",
        "reads": [cluster.call_service("get", key="rule/seat")[1]["token"]],
    }
    check_equal(
        cluster.call_service("action/submit", action=action)[1]["state"], "committed", "state of the service's action"
    )
    laptop.sync()
    if not IS_CONTROL:
        cluster.restore_backup()
    sync_all(phone, laptop)
    sync_all(phone, laptop)
    check_equal(laptop.get_values("rule/seat"), ["window"], "values of rule/seat")
    flags = {status["request_id"]: status["contested"] for status in laptop.run("action", "list")["actions"]}
    return flags == {"device": True, "service": True}, f"expected contested on both commits, got {flags}"


run_test(test_concurrent_write_sets_contested)
