# Known issue, rank 2: A long sequence stalls although its next step's dependency has succeeded.
# Not strict: it depends on a race.
# Needs 3 cores for 120 s.
"""A connected daemon submits a sequence of webhooks faster than they finish. Later steps take all of the gate's 256
slots, and the next step then waits on the device for a slot that it does not need.

The control keeps at most 200 steps unfinished.
"""

import time

from common import IS_CONTROL, WebhookTarget, run_scenario, wait_until

STALL_TIMEOUT_S = 25
MAX_STEP_COUNT = 2500
CONTROL_STEP_COUNT = 1000


def respond_after_delay(_):
    time.sleep(0.02)
    return 200, {}, "{}"


def submit_long_sequence(cluster):
    target = WebhookTarget(respond_after_delay)
    cluster.start_nodes({"*": target.configuration})
    cluster.create_household()
    hub = cluster.join_device("hub")
    hub.start_daemon()
    hub.call_daemon("sync")
    step_count = CONTROL_STEP_COUNT if IS_CONTROL else MAX_STEP_COUNT
    for index in range(step_count):
        if IS_CONTROL:
            wait_until(lambda: index - len(target.requests) < 200, 60, "progress of the sequence")
        action = {"request_id": f"step-{index}", "kind": "send", "executor": "cloud"}
        # `offline` only skips the wait for the decision. The connected daemon sends the action at once.
        depends_on = [f"step-{index - 1}"] if index else []
        hub.call_daemon("action/submit", action={**action, "depends_on": depends_on}, offline=True)
        time.sleep(0.005)
    while (sent_count := len(target.requests)) < step_count:
        if not wait_until(lambda: len(target.requests) > sent_count, STALL_TIMEOUT_S):
            previous, following = (
                hub.call_daemon("action/status", request_id=f"step-{index}") for index in (sent_count - 1, sent_count)
            )
            got = (
                f"{sent_count}, then none for {STALL_TIMEOUT_S} s: step {sent_count - 1} {previous['outcome']}, "
                f"step {sent_count} {following['state']} ({following['reason']})"
            )
            return False, f"{step_count} webhooks", got
    return True, f"{step_count} webhooks", len(target.requests)


run_scenario(submit_long_sequence)
