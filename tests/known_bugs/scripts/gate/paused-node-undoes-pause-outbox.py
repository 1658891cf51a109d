"""A confirmed pause-outbox is undone when a paused node resumes, and webhooks are sent.

While node 1 is paused the operator runs resume-outbox and then pause-outbox, and both exit 0. The resumed node executes
its copy of the first request. The control pauses no node.
"""

import os
import signal
import time

from common import IS_CONTROL, WebhookTarget, require, run_scenario, wait_until

TRIAL_COUNT = 6


def run(cluster):
    target = WebhookTarget()
    cluster.start_nodes(webhooks={"*": target.configuration})
    cluster.create_household()
    for trial in range(TRIAL_COUNT):
        pid = cluster.nodes[0]["pid"]
        if not IS_CONTROL:
            os.kill(pid, signal.SIGSTOP)
        try:
            # Each command starts at a random node. One that took 10 s has tried the paused node first.
            for _ in range(10):
                started_at = time.monotonic()
                cluster.run_command("cluster", "resume-outbox")
                if time.monotonic() - started_at > 5:
                    break
            require(cluster.run_command("cluster", "pause-outbox")["paused"], "pause-outbox did not confirm the pause")
        finally:
            os.kill(pid, signal.SIGCONT)
        time.sleep(3)
        cluster.call_service(
            "action/submit", action={"request_id": f"payment-{trial}", "kind": "pay", "executor": "cloud"}
        )
        wait_until(lambda: target.requests, 2)
        is_paused = cluster.run_command("cluster", "status", exit_codes=(0, 1))["outbox_paused"]
        if not is_paused:
            return (
                False,
                "outbox_paused True and no webhook",
                f"outbox_paused False and {len(target.requests)} webhooks in trial {trial}",
            )
        cluster.call_service("action/cancel", request_id=f"payment-{trial}")
    return True, "outbox_paused True and no webhook", f"outbox_paused True and {len(target.requests)} webhooks"


run_scenario(run)
