"""Groups and sequences. A submission's `predecessors` are the actions whose effects must succeed before its own."""

from ...record import Event, Json
from ...scenario import get_mode_outcome
from ...values import encode_value
from .actions import prepare_increment
from .client import Client
from .submissions import build_wait_fields, create_submission, record_decision, report_outcome, request_decision

MAX_UNFINISHED_PLAN_COUNT = 8


def append_step(client: Client, plan: list[Event], purpose: str, group_id: str | None) -> None:
    """Adds an action that writes one new key at its commit, and another at its success."""
    request_id, predecessors = client.create_id(), [step["action"]["request_id"] for step in plan]
    keys = {"commit_key": f"result/{request_id}/commit", "success_key": f"result/{request_id}/success"}
    action: Json = {
        "request_id": request_id,
        "spend": {"budget": "large", "amount": 4},
        "writes": [{"key": keys["commit_key"], "value": encode_value(request_id)}],
        "writes_on_success": [{"key": keys["success_key"], "value": encode_value(request_id)}],
    }
    if purpose == "sequence" and predecessors:
        action["depends_on"] = predecessors
    plan.append(create_submission(client, purpose, action, None, group_id=group_id, predecessors=predecessors, **keys))


def submit_plan(client: Client) -> None:
    """Starts a group or a sequence. Its first action may increment a counter, and so be refused."""
    if len(client.unfinished_plans) >= MAX_UNFINISHED_PLAN_COUNT:
        return
    purpose = client.random.choice(["group", "sequence"])
    group_id = client.create_id() if purpose == "group" else None
    plan = []
    if client.random.random() < 0.4 and (increment := prepare_increment(client)):
        action, read, fields = increment
        plan.append(create_submission(client, "counter", action, read, group_id=group_id, predecessors=[], **fields))
    for _ in range(2):
        append_step(client, plan, purpose, group_id)
    client.unfinished_plans.insert(0, plan)
    advance_plan(client)


def request_decisions(client: Client, plan: list[Event]) -> bool:
    """Returns whether every action has a new status."""
    for step in plan:
        step.pop("status", None)
    if not plan[0]["group_id"]:
        for step in plan:
            request_decision(client, step)
            if "status" not in step:
                return False
        return True
    attempt = client.begin_event(operation="action/submit-group")
    group = {"group_id": plan[0]["group_id"], "actions": [step["action"] for step in plan]}
    status, result = client.call_api("action/submit-group", {"group": group, **build_wait_fields(client)})
    if status == 200:
        states = [result["state"], *(action["state"] for action in result["actions"])]
        client.record_event("group_decision", attempt, group_id=group["group_id"], states=states)
        for step, action_status in zip(plan, result["actions"], strict=True):
            record_decision(client, attempt, step, action_status)
    return status == 200


def advance_plan(client: Client) -> None:
    """Resubmits the oldest unfinished plan, and reports each outcome for which later actions wait."""
    if not client.unfinished_plans:
        return
    plan = client.unfinished_plans.pop(0)
    is_finished = request_decisions(client, plan)
    for step in plan if is_finished else []:
        action, status = step["action"], step["status"]
        if status["outcome"] == "unknown":
            outcome = "failed" if get_mode_outcome(action["payload"]["mode"]) == "failed" else "succeeded"
            report_outcome(client, action["request_id"], {"outcome": outcome})
        # Without an executor, only a report applies the `writes_on_success` that the dependents await.
        has_dependents = step["purpose"] == "sequence" and step is not plan[-1]
        if has_dependents and (status["state"], action["executor"], status["outcome"]) == ("committed", "none", None):
            report_outcome(client, action["request_id"], {"outcome": "succeeded"})
        has_effect = status["state"] == "committed" and action["executor"] != "none"
        is_finished &= status["state"] != "held" and not (has_effect and status["outcome"] in (None, "unknown"))
    if not is_finished:
        client.unfinished_plans.append(plan)
