# Known issue, rank 2: Every sync resends the actions that the gate holds, so short syncs never deliver a new one.
# Needs 1 core for 90 s.
"""Every session uploads each action that the gate already holds again, ahead of a newer one. Short syncs never reach
that.

The link has 32 kbit/s, and each sync 5 s. Each schedule has a payload of 2,000 bytes. The control has 2 in place of
100.
"""

import base64
import os

from common import IS_CONTROL, ConnectProxy, require, run_scenario

SCHEDULE_COUNT = 2 if IS_CONTROL else 100
SYNC_COUNT = 12


def sync_briefly_beside_schedules(cluster):
    cluster.start_nodes()
    cluster.create_household()
    watch = cluster.join_device("watch")
    for index in range(SCHEDULE_COUNT):
        action = {"request_id": f"reminder-{index}", "kind": "remind", "executor": "cloud"}
        payload = base64.b64encode(os.urandom(1500)).decode()
        status = watch.submit_action({**action, "payload": payload, "not_before": "2099-01-01T00:00:00Z"})
        require(status["reason"] == "scheduled", f"reminder {index} has the reason {status['reason']}")
    watch.run_command("sync")
    idle_bytes = watch.run_command("sync")["sent_bytes"]
    watch.submit_action({"request_id": "booking", "kind": "book"}, "--offline")
    watch.environment["HOMESTATE_PROXY"] = ConnectProxy(download_bytes_per_s=4000, upload_bytes_per_s=4000).url
    for _ in range(SYNC_COUNT):
        watch.run_command("sync", "--timeout", 5, exit_codes=(0, 1))
        if (state := watch.get_status("booking")["state"]) != "held":
            break
    got = f"{state}; a sync with nothing new had sent {idle_bytes} bytes"
    return state == "committed", f"a commit within {SYNC_COUNT} syncs", got


run_scenario(sync_briefly_beside_schedules)
