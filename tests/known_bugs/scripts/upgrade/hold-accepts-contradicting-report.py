"""During a restore hold, a report is accepted although it contradicts an outcome that an awaited store has."""

from common import IS_CONTROL, check_equal, run_test, sync_all


def test_outcome_is_final(cluster):
    (laptop,) = cluster.join_devices("laptop")
    laptop.run("budget", "set", "monthly", "--limit", 500, "--currency", "EUR", "--period", "month")
    cluster.create_backup()
    action = {
        "kind": "book",
        "executor": "none",
        "idempotency_key": "trip",
        "spend": {"budget": "monthly", "amount": 500},
    }
    check_equal(laptop.submit_action({**action, "request_id": "first"})["state"], "committed", "state of first")
    sync_all(laptop)
    cluster.start_archive_outage()
    laptop.run("action", "report", "first", "--outcome", "failed")
    laptop.sync()
    check_equal(laptop.submit_action({**action, "request_id": "second"})["state"], "committed", "state of second")
    laptop.sync()
    cluster.restore_backup()
    if IS_CONTROL:
        sync_all(laptop)
    http_status, _ = cluster.call_service("action/report", request_id="first", report={"outcome": "succeeded"})
    sync_all(laptop)
    got = laptop.get_action("first")["outcome"], laptop.run("budget", "show", "monthly")["spent"]
    return got == (
        "failed",
        500,
    ), f"expected (outcome, spent) ('failed', 500), got {got}; the report had status {http_status}"


run_test(test_outcome_is_final)
