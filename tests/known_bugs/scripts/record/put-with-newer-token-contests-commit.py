# Known issue, rank 2: A put with a newer replica's token contests a commit that its reader had seen.
"""A put with the token of a replica that is ahead of its device must not contest a commit that the token's read had
seen.

In the control the device has synchronized before the put.
"""

from common import IS_CONTROL, check_equal, run_test, sync_all


def test(cluster):
    phone, laptop = cluster.join_devices("phone", "laptop")
    phone.run("put", "rule", "first")
    sync_all(phone, laptop)
    reads, writes = [phone.run("get", "rule")["token"]], [{"key": "booking", "value": "made"}]
    action = {"request_id": "change", "kind": "change", "reads": reads, "writes": writes}
    check_equal(phone.submit_action(action)["state"], "committed", "the action")
    token = cluster.call_service("get", key="rule")[1]["token"]
    if IS_CONTROL:
        laptop.sync()
    laptop.run("put", "rule", "second", "--replaces", token)
    sync_all(laptop, phone)
    check_equal(phone.get_values("rule"), ["second"], "the rule")
    cause = phone.get_action("change")["contested_cause"]
    return not cause, f"expected no contested_cause, got {cause}"


run_test(test)
