"""`effect/finish` answers 200 before the outcome is stored, so a crash of the daemon loses a confirmed outcome."""

import collections
import threading
import time

from common import IS_CONTROL, iterate_events, run_test

TRIAL_COUNT = 20


def submit_action(api, action):
    try:
        api.send_request("action/submit", {"action": action})
    except Exception:
        pass


def test(cluster):
    hub = cluster.join_device("hub")
    hub.run("budget", "set", "weekly", "--limit", 1000000, "--currency", "EUR", "--period", "week")
    outcomes = collections.Counter()
    for index in range(TRIAL_COUNT):
        api = hub.start_daemon()
        events = iterate_events(api.open_stream("effect/stream"))
        action = {
            "request_id": f"trip-{index}",
            "kind": "book_flight",
            "executor": "device",
            "spend": {"budget": "weekly", "amount": 1000},
        }
        threading.Thread(target=submit_action, args=(api, action), daemon=True).start()
        api.call("effect/finish", effect_id=next(events)[1]["effect_id"], outcome="failed", result="sold out")
        if IS_CONTROL:
            time.sleep(1)
        hub.daemon.kill()
        hub.daemon.wait()
        hub.run("sync")
        outcomes[hub.get_action(action["request_id"]).get("outcome")] += 1
    spent = hub.run("budget", "show", "weekly")["spent"]
    if outcomes != {"failed": TRIAL_COUNT}:
        return f"expected {TRIAL_COUNT} confirmed outcomes 'failed' and spent 0; got {dict(outcomes)} and spent {spent}"


run_test(test)
