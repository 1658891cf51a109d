# Known issue, rank 2: An erasure misses an unclaimed action's writes on its submitter, which then brings one back.
"""An erasure leaves the keys and values of a committed, unclaimed action in its submitter's store. The submitter,
which has applied the erasure, later puts the erased `writes_on_success` on every replica. The control runs the
effect before the erasure.
"""

from common import IS_CONTROL, find_files, require, run_test


def test(cluster):
    household = cluster.create_household()
    laptop, phone = household.join_device("laptop"), household.join_device("phone", "kim", "member")
    laptop.set_policy({"kinds": {"*": {"approval": {}}}})
    phone.sync()
    action = {"request_id": "visit", "kind": "book", "executor": "device"}
    action["writes"] = [{"key": "health/referral", "value": "ONCOLOGY-REFERRAL"}]
    action["writes_on_success"] = [{"key": "health/visit", "value": "ONCOLOGY-VISIT"}]
    phone.submit_action(action)
    require(laptop.run("action", "approve", "visit")["state"] == "committed", "the action has not committed")
    phone.sync(*(["--exec", phone.handler] if IS_CONTROL else []))
    phone.sync()
    laptop.run("erase", "health/", "--wait")
    phone.sync()
    phone.sync()
    require(not phone.run("list", "health/")["items"], "the phone has not applied the erasure")
    files = find_files(phone.directory, "ONCOLOGY-REFERRAL")
    phone.sync("--exec", phone.handler)
    phone.sync()
    laptop.sync()
    items = [
        (item["key"], [version.get("value") for version in item["versions"]])
        for item in laptop.run("list", "health/")["items"]
    ]
    if files or items:
        return f"expected no file with the erased value, and no item; got the files {files} and, on the laptop, {items}"


run_test(test)
