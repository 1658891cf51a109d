# Known issue, rank 2: A backlog above the rate limit's burst never arrives.
# Not strict: it depends on timing.
# Needs 2 cores for 120 s.
"""Each session resends the whole backlog from its start, and the rate limit closes it after the burst. An action
behind a backlog that the gate has no room for then never arrives.

`max_household_requests_per_second` is 100, the lowest valid value. The control has 300 schedules in place of 700.
"""

from common import IS_CONTROL, run_scenario, wait_until

SCHEDULE_COUNT = 300 if IS_CONTROL else 700
DECISION_TIMEOUT_S = 60


def reconnect_with_backlog(cluster):
    cluster.start_nodes()
    cluster.stop_processes()
    for path in cluster.directory.rglob("node.toml"):
        setting = "max_household_requests_per_second"
        path.write_text(path.read_text().replace(f"{setting} = 5000", f"{setting} = 100"))
    cluster.start_nodes()
    cluster.create_household()
    hub = cluster.join_device("hub")
    hub.environment["HOMESTATE_PROXY"] = "http://127.0.0.1:1"
    hub.start_daemon()
    for index in range(SCHEDULE_COUNT):
        action = {"request_id": f"reminder-{index}", "kind": "remind", "not_before": "2099-01-01T00:00:00Z"}
        hub.call_daemon("action/submit", action=action, offline=True)
    hub.call_daemon("action/submit", action={"request_id": "booking", "kind": "book"}, offline=True)
    hub.stop_daemon()
    del hub.environment["HOMESTATE_PROXY"]
    hub.start_daemon()
    wait_until(lambda: hub.call_daemon("action/status", request_id="booking")["state"] != "held", DECISION_TIMEOUT_S)
    state = hub.call_daemon("action/status", request_id="booking")["state"]
    sync_status, sync_reply = hub.try_daemon("sync", timeout_s=20)
    is_synchronized = sync_status == 200 and sync_reply["complete"]
    got = f"{state}, and the sync's error {sync_reply.get('error')!r}"
    return state == "committed" and is_synchronized, f"a commit within {DECISION_TIMEOUT_S} s and a complete sync", got


run_scenario(reconnect_with_backlog)
