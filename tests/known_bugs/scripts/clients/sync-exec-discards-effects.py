"""After its sync has returned, `sync --exec` stays the daemon's handler but runs nothing: new effects become
`unknown`."""

import time

from common import IS_CONTROL, require, run_test, wait_until

HANDLER = """#!/bin/sh
action=$(cat)
echo "$action" >> "$1"
case "$action" in *book_flight*) sleep 8;; esac
"""


def test(cluster):
    hub = cluster.join_device("hub")
    hub.run("budget", "set", "weekly", "--limit", 100000, "--currency", "EUR", "--period", "week")
    script, effect_log = cluster.root / "handler", cluster.root / "effects.log"
    script.write_text(HANDLER)
    api = hub.start_daemon()
    booking = api.call("action/submit", action={"request_id": "trip-1", "kind": "book_flight", "executor": "device"})
    require(booking["reason"] == "no_handler", f"the booking returned {booking}")

    sync = hub.start_process("sync", "--exec", f"sh {script} {effect_log}", "--timeout", 60 if IS_CONTROL else 3)
    wait_until(effect_log.exists, 10, "the start of the booking")
    time.sleep(4)
    api.call(
        "action/submit",
        action={
            "request_id": "order-1",
            "kind": "buy_groceries",
            "executor": "device",
            "spend": {"budget": "weekly", "amount": 5000},
        },
    )
    sync.wait(60)
    hub.run("sync", "--exec", f"sh {script} {effect_log}")

    outcome, spent = hub.get_action("order-1").get("outcome"), hub.run("budget", "show", "weekly")["spent"]
    run_count = effect_log.read_text().count("order-1")
    if (outcome, run_count, spent) not in [("succeeded", 1, 5000), ("not_run", 0, 0)]:
        return (
            f"expected order-1 to run once and succeed, or to be not_run and refunded; "
            f"got {run_count} handler runs, outcome {outcome} and spent {spent}"
        )


run_test(test)
