# Known issue, rank 2: Small gated spends take the amount that a recall has freed for a large one. That is refused with
# `over_budget` far below the limit.
# Not strict: it depends on timing.
"""Small gated spends take the money that a recall has freed for a large one, which is refused with `over_budget`.

The only holder is connected, and answers every recall within its 100 ms round trip. The control has no small spends.
"""

import itertools
import threading
import time

from common import IS_CONTROL, require, run_scenario, start_thread, wait_until

LIMIT, SHARE, LARGE_AMOUNT = 100_000, 80_000, 30_000


def submit_large_spend(cluster):
    cluster.start_nodes()
    service = cluster.create_household()
    hub = cluster.join_device("hub")
    hub.set_budget("monthly", LIMIT, SHARE)
    hub.run_command("budget", "split", "monthly", f"hub={SHARE}")
    hub.proxy.delay_s = 0.05
    hub.start_daemon()
    hub.call_api("sync")
    wait_until(lambda: hub.get_budget("monthly")["local_share"] == SHARE, 20, "the hub's share")
    stop_event = threading.Event()

    def submit_spend(request_id, amount):
        action = {"request_id": request_id, "kind": "pay", "spend": {"budget": "monthly", "amount": amount}}
        return service.call_api("action/submit", action=action, timeout_s=20)

    def submit_small_spends():
        for index in itertools.count():
            if stop_event.wait(0.005):
                return
            submit_spend(f"small-{index}", 1)

    if not IS_CONTROL:
        start_thread(submit_small_spends)
    time.sleep(0.5)
    start_time = time.monotonic()
    submit_spend("large", LARGE_AMOUNT)
    wait_until(lambda: service.call_api("action/status", request_id="large")["state"] != "held", 20, "the decision")
    elapsed_s = time.monotonic() - start_time
    stop_event.set()
    status, budget = service.call_api("action/status", request_id="large"), service.get_budget("monthly")
    require(status["reason"] in (None, "over_budget"), f"unexpected status {status}")
    got = (
        f"{status['state']} ({status['reason']}: {status.get('detail')}) "
        f"after {elapsed_s:.1f} s, spent {budget['spent']}"
    )
    return status["state"] == "committed", f"a spend of {LARGE_AMOUNT} within the limit {LIMIT} commits", got


run_scenario(submit_large_spend)
