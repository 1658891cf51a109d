"""P5: an action whose contract is not met does not commit, and reads and ungated writes work offline."""

from ..scenario import FORBIDDEN_KEYS, UNGATED_KINDS
from .history import History, Violations, describe_event

# Allows for the transit of the request, and for the difference between cluster time and this machine's clock.
EXPIRY_TOLERANCE_S = 1.5


def check_policy(history: History) -> Violations:
    """Covers kinds, classes, roles, grants, required reads, amounts, allowances' members and writers."""
    for request_id, submission, status in history.iterate_commits():
        may_be_ungated = submission["purpose"] in UNGATED_KINDS and submission["action"]["executor"] != "cloud"
        if submission["purpose"] == "forbidden" or status["consistency"] != "gated" and not may_be_ungated:
            yield f"{request_id} committed as {status['consistency']}: {submission['action']}"
    yield from (f"the forbidden key {key} exists" for key in FORBIDDEN_KEYS if key in history.final_items)


def check_flagged_reads(history: History) -> Violations:
    for request_id, submission, _ in history.iterate_commits():
        if len(submission.get("observed", [])) > 1 and not submission["action"]["accept_conflicts"]:
            yield f"{request_id} committed on the conflict {submission['observed']}"


def check_removed_devices(history: History) -> Violations:
    for removal in history.events["removal"]:
        for request_id, submission, status in history.iterate_commits():
            is_later = submission["replica"] == removal["replica"] and submission["start"] > removal["time"]
            if is_later and status["consistency"] == "gated":
                yield f"{request_id} committed after the removal of its device at {removal['time']:.3f}"


def check_offline_commits(history: History) -> Violations:
    for request_id, submission, status in history.iterate_commits():
        decision, isolation_id = history.find_first_decision(request_id, "committed"), submission["isolation_id"]
        if status["consistency"] == "gated" and decision and isolation_id and isolation_id == decision["isolation_id"]:
            yield f"the gated action {request_id} committed during {isolation_id}"


def check_expiry(history: History) -> Violations:
    for request_id, submission, status in history.iterate_commits():
        expires_in_s, decisions = submission["action"].get("expires_in_s"), history.decisions[request_id]
        if not (expires_in_s and decisions and status["consistency"] == "gated" and status["decided_at_ms"]):
            continue
        delay_s = (status["decided_at_ms"] - history.get_wall_time_ms(decisions[0]["end"])) / 1000
        if delay_s > expires_in_s + EXPIRY_TOLERANCE_S:
            if not history.find_loss_window(submission["replica"], submission["start"], decisions[-1]["end"]):
                yield f"{request_id} expires in {expires_in_s} s, and committed {delay_s:.1f} s after its first answer"


def check_offline_availability(history: History) -> Violations:
    """An isolated device fails a read or write only for a token with writes that it has not received."""
    for error in history.events["error"]:
        if error["isolation_id"] and error["operation"] in ("get", "list", "put", "delete", "write"):
            if "has not received" not in error["detail"] and not history.is_in_loss_window(error):
                yield f"{error['operation']} failed offline for {describe_event(error)}: {error['detail']}"
