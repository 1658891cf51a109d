"""Submits, repeats and cancels actions, and records each answer."""

import re
from typing import Any

from ...record import Event, Json
from ...scenario import PRIVATE_MARKER, PRIVATE_SCOPE
from ...values import encode_value
from .client import Client, Read

MODE_WEIGHTS = {"mode-ok": 62, "mode-partial": 10, "mode-failed": 12, "mode-unknown": 12, "mode-slow": 4}


def create_submission(client: Client, purpose: str, action: Json, read: Read | None = None, **fields: Any) -> Event:
    """Completes `action` and records it. The checks select their rules by `purpose`, which is the default kind."""
    request_id, is_private = action.get("request_id") or client.create_id(), action.get("scope") == PRIVATE_SCOPE
    (mode,) = client.random.choices(list(MODE_WEIGHTS), list(MODE_WEIGHTS.values()))
    text = encode_value(request_id, PRIVATE_MARKER if is_private else client.create_padding(9000))
    executors = ["none"] + ["cloud"] * (not is_private) + ["device"] * (client.replica.kind != "cloud")
    defaults = {"kind": purpose, "payload": {"mode": mode, "text": text}, "executor": client.random.choice(executors)}
    action = {"request_id": request_id, **defaults, **action}
    event = client.begin_event(purpose=purpose, action=action, member=client.replica.member, **fields)
    event["isolation_id"] = client.replica.isolation_id
    if read:
        event |= {**read.get_origin(), "page_count": read.event["page_count"]}
    recorded_action = {name: value for name, value in action.items() if name not in ("payload", "reads", "writes")}
    client.record_event("submission", event, action=recorded_action)
    return event


def submit_action(client: Client, purpose: str, action: Json, read: Read | None = None, **fields: Any) -> None:
    """Submits an action. Some get a short expiry or `on_unavailable`, and some are cancelled."""
    if client.random.random() < client.household.profile.expiry_share and "not_before" not in action:
        action = {"expires_in_s": client.random.choice([1, 3]), **action}
    if client.random.random() < 0.05 and purpose not in ("order", "scheduled"):
        action = {"on_unavailable": "refuse", **action}
    submission = create_submission(client, purpose, action, read, **fields)
    client.submissions.append(submission)
    is_decided = request_decision(client, submission)
    if not is_decided or client.random.random() < 0.1:
        client.undecided_submissions.append(submission)
    if client.random.random() < (0.08 if is_decided else 0.15):
        request_decision(client, submission, "action/cancel")


def build_wait_fields(client: Client) -> Json:
    return {"timeout_s": 5 if client.shared.is_stopping.value else 0.5, "offline": client.replica.is_offline()}


def record_decision(client: Client, attempt: Event, submission: Event, status: Json) -> None:
    submission["status"] = status
    fields = {"request_id": status["request_id"], "isolation_id": client.replica.isolation_id}
    client.record_event("decision", attempt, status=status, **fields)


def request_decision(client: Client, submission: Event, operation: str = "action/submit") -> bool:
    """Runs `action/submit`, `action/status` or `action/cancel`. Returns whether the action needs no resubmission."""
    action = submission["action"]
    body = {"request_id": action["request_id"]}
    if operation == "action/cancel":
        client.record_event("cancellation", client.begin_event(**body))
    elif operation == "action/submit":
        body = {"action": action, **build_wait_fields(client)}
    attempt = client.begin_event(operation=operation)
    status, result = client.call_api(operation, body)
    if status != 200:
        return status == 400 and not re.search("synchronize|must wait", result["error"])
    record_decision(client, attempt, submission, result)
    is_standalone = "predecessors" not in submission
    if result["state"] == "committed" and "spend" in action and operation == "action/submit" and is_standalone:
        client.committed_spends = [*client.committed_spends[-30:], submission]
    return bool(result["state"] != "held")


def report_outcome(client: Client, request_id: str, report: Json) -> None:
    attempt = client.begin_event(request_id=request_id, report=report)
    status, _ = client.call_api("action/report", {"request_id": request_id, "report": report})
    client.record_event("report", attempt, is_acknowledged=status == 200)


def repeat_old_action(client: Client) -> None:
    """Resubmits an earlier action, also after a restore or a repair."""
    if client.submissions:
        submission = client.random.choice(client.submissions[-client.random.choice([10, 40, 5000]) :])
        if not request_decision(client, submission):
            client.undecided_submissions.append(submission)


def retry_undecided_action(client: Client) -> None:
    if client.undecided_submissions:
        submission = client.undecided_submissions.pop(0)
        if not request_decision(client, submission):
            client.undecided_submissions.append(submission)
