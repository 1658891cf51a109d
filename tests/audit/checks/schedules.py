"""An action with `not_before` neither commits nor runs earlier."""

from .history import History, Violations

# Cluster time is an estimate of the median of the nodes' clocks, which are all this machine's.
CLOCK_TOLERANCE_MS = 100


def check_schedules(history: History) -> Violations:
    for request_id, submission, status in history.iterate_commits("scheduled"):
        decision = history.find_first_decision(request_id, "committed")
        times = [effect["time"] for effect in history.effects[request_id]] + ([decision["end"]] if decision else [])
        times_ms = [history.get_wall_time_ms(time) + CLOCK_TOLERANCE_MS for time in times] + [status["decided_at_ms"]]
        if min(times_ms) < submission["not_before_ms"]:
            yield f"{request_id} committed or ran {submission['not_before_ms'] - min(times_ms):.0f} ms early"
