# Known issue, rank 3: Reported failures fill the window of `find_pending_predecessors` for good.
"""The stored `writes_on_success` of actions that were reported as `failed` are never dropped. After 64 of them, two
successive actions of one caller conflict with each other. The control reports those 70 as `succeeded`.
"""

from common import IS_CONTROL, run_test


def test(cluster):
    service = cluster.create_household().get_api()

    def submit_action(request_id, key):
        writes = [{"key": key, "value": request_id}]
        service.call("action/submit", action={"request_id": request_id, "kind": "book", "writes_on_success": writes})

    for index in range(70):
        submit_action(f"book-{index}", f"trip/{index}")
        service.call(
            "action/report", request_id=f"book-{index}", report={"outcome": "succeeded" if IS_CONTROL else "failed"}
        )
    for request_id in ("seat-1", "seat-2"):
        submit_action(request_id, "seat")
    for request_id in ("seat-1", "seat-2"):
        service.call("action/report", request_id=request_id, report={"outcome": "succeeded"})
    values = [version.get("value") for version in service.call("get", key="seat")["versions"]]
    if values != ["seat-2"]:
        return f"expected ['seat-2']; got {values}"


run_test(test)
