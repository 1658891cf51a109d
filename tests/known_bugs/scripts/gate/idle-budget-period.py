"""After a period's end, the cloud's budget/show reports the ended period while no device is connected.

The documented test controls move cluster time to 12 s before midnight. In the control a daemon stays connected.
"""

import time

from common import DAY_MS, IS_CONTROL, require, run_scenario


def run(cluster):
    cluster.start_nodes(has_test_controls=True)
    cluster.create_household()
    phone = cluster.join_device("phone")
    phone.set_budget("daily", 5000, period="day")
    midnight_ms = (int(time.time() * 1000) // DAY_MS + 2) * DAY_MS
    midnight = time.monotonic() + 12
    cluster.set_cluster_time(midnight_ms - 12_000)
    action = {"request_id": "dinner", "kind": "order", "spend": {"budget": "daily", "amount": 5000}}
    status = cluster.call_service("action/submit", action=action)
    require(
        status["state"] == "committed" and 0 < midnight_ms - status["decided_at_ms"] < 13_000,
        f"unexpected status {status}",
    )
    if IS_CONTROL:
        phone.start_daemon()
    time.sleep(max(0, midnight + 15 - time.monotonic()))
    budget = cluster.call_service("budget/show", name="daily")
    got = (budget["spent"], budget["available"], budget["period_start_ms"])
    expected = (0, 5000, midnight_ms)
    return got == expected, f"(spent, available, period_start_ms) {expected} 15 s after midnight", got


run_scenario(run)
