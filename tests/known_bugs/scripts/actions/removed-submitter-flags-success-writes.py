# Known issue, rank 2: A removed submitter's `writes_on_success` become conflicts.
"""An owner reports the success of a removed device's effect. Its `writes_on_success` become conflicts, although no
`writers` rule exists and nobody else has written the keys. The control does not remove the device.
"""

from common import IS_CONTROL, require, run_test


def test(cluster):
    household = cluster.create_household()
    laptop, phone = household.join_device("laptop"), household.join_device("phone")
    phone.run("put", "trip/1", "planned")
    writes = [{"key": "trip/1", "value": "booked"}, {"key": "receipt/1", "value": "R-7"}]
    action = {"request_id": "book", "kind": "book", "executor": "device", "writes_on_success": writes}
    status = phone.submit_action(action, "--exec", "exit 1", exit_codes=range(20))
    require(status.get("outcome") == "unknown", f"the status is {status}")
    phone.sync()
    laptop.sync()
    if not IS_CONTROL:
        laptop.run("device", "remove", phone.id)
    laptop.run("action", "report", "book", "--device", phone.id, "--outcome", "succeeded")
    laptop.sync()
    values = [
        [version.get("value") for version in laptop.run("get", write["key"], exit_codes=range(20))["versions"]]
        for write in writes
    ]
    if values != [["booked"], ["R-7"]]:
        return f"expected [['booked'], ['R-7']]; got {values}"


run_test(test)
