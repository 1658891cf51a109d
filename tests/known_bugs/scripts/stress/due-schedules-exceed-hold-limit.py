# Known issue, rank 3: Due schedules bypass the limit of 256 held actions.
# Not strict: it depends on timing.
# Needs 2 cores for 60 s.
"""A schedule that comes due and must wait for another cause keeps its entry, and frees its member's slot. So the
gate holds any number of actions, and each hold rewrites the index of all.

The webhook target is down. The control submits the same actions without `not_before`.
"""

import time
from datetime import datetime, timezone

from common import IS_CONTROL, run_scenario

BATCH_COUNT = 12
# 256 of the household, and 100 schedules and 100 approvals of the only member.
MAX_HELD_COUNT = 456


def submit_scheduled_webhooks(cluster):
    cluster.start_nodes({"*": 'url = "http://127.0.0.1:9/"'})
    cluster.create_household()
    for batch in range(BATCH_COUNT):
        due_time = time.time() + 2
        not_before = datetime.fromtimestamp(due_time, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
        for index in range(100):
            action = {"request_id": f"reminder-{batch}-{index}", "kind": "remind", "executor": "cloud"}
            fields = {} if IS_CONTROL else {"not_before": not_before}
            cluster.try_service("action/submit", action={**action, **fields}, timeout_s=0)
        time.sleep(0 if IS_CONTROL else max(0, due_time + 0.5 - time.time()))
    held_count = len(cluster.call_service("action/list", state="held", limit=10_000)["actions"])
    return held_count <= MAX_HELD_COUNT, f"at most {MAX_HELD_COUNT} held actions at the gate", held_count


run_scenario(submit_scheduled_webhooks)
