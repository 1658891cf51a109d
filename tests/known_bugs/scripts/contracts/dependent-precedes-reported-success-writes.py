# Known issue, rank 3: A dependent does not wait for the `writes_on_success` of an action without an executor.
"""A dependent commits before the `writes_on_success` of a dependency that has no executor, and then conflicts with
them. The control reports the success first.
"""

from common import IS_CONTROL, run_test


def test(cluster):
    laptop = cluster.create_household().join_device("laptop")
    laptop.submit_action(
        {"request_id": "book", "kind": "book", "writes_on_success": [{"key": "trip/1", "value": "booked"}]}
    )
    report = ("action", "report", "book", "--outcome", "succeeded")
    if IS_CONTROL:
        laptop.run(*report)
    writes = [{"key": "trip/1", "value": "announced"}]
    status = laptop.submit_action({"request_id": "announce", "kind": "send", "depends_on": ["book"], "writes": writes})
    if not IS_CONTROL:
        laptop.run(*report)
    laptop.sync()
    values = sorted(version["value"] for version in laptop.run("get", "trip/1", exit_codes=range(20))["versions"])
    if values != ["announced"]:
        return f"expected ['announced']; got {values}, and the dependent was {status['state']} before the report"


run_test(test)
