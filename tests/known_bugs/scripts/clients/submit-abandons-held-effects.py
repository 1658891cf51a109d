"""Without a daemon, `action submit --exec` starts the effects of earlier held actions, and exits while they run."""

import time

from common import IS_CONTROL, require, run_test

HANDLER = """#!/bin/sh
# A booking takes 3 s and is declined. A message is sent at once.
if grep -q book_flight; then sleep 3; echo declined >> "$1"; exit 10; fi
"""


def test(cluster):
    laptop = cluster.join_device("laptop")
    laptop.run("budget", "set", "weekly", "--limit", 100000, "--currency", "EUR", "--period", "week")
    script, effect_log = cluster.root / "handler", cluster.root / "effects.log"
    script.write_text(HANDLER)
    handler = ["--exec", f"sh {script} {effect_log}"]

    booking = {
        "request_id": "trip-1",
        "kind": "book_flight",
        "executor": "device",
        "spend": {"budget": "weekly", "amount": 42000},
    }
    require(laptop.submit_action(booking, "--offline", *handler)["state"] == "held", "the booking is not held")
    if not IS_CONTROL:
        message = laptop.submit_action(
            {"request_id": "message-1", "kind": "send_message", "executor": "device"}, *handler
        )
        require(message.get("outcome") == "succeeded", f"the message returned {message}")
    laptop.run("sync", *handler)
    time.sleep(4)
    laptop.run("sync", *handler)

    outcome, spent = laptop.get_action("trip-1").get("outcome"), laptop.run("budget", "show", "weekly")["spent"]
    run_count = len(effect_log.read_text().splitlines()) if effect_log.exists() else 0
    if (outcome, spent, run_count) != ("failed", 0, 1):
        return (
            f"expected outcome failed and spent 0 after 1 handler run with exit code 10; "
            f"got outcome {outcome} and spent {spent} after {run_count}"
        )


run_test(test)
