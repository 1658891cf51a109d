"""P4: offline spending stays within the shares, and all spending within the limit."""

import math
from collections import Counter

from ..scenario import CLOUD, ESCROW_CAP, INITIAL_BUDGETS, TIGHT_BUDGET
from .history import History, Violations, describe_event

ESCROW_CAPS = {budget["name"]: budget["escrow"] for budget in INITIAL_BUDGETS}


def may_be_void(history: History, request_id: str) -> bool:
    return any(effect["outcome"] == "failed" for effect in history.effects[request_id]) or bool(
        history.reports[request_id]
    )


def sum_charges(history: History, *budgets: str) -> int:
    """Includes the effects of commits that only a store which has lost them had."""
    total = 0
    for request_id, submission in history.submissions.items():
        spend = submission["action"].get("spend")
        if not spend or spend["budget"] not in budgets:
            continue
        if request_id in history.commits:
            total += history.final_actions[request_id]["charged"] or 0
        elif history.effects[request_id] and not may_be_void(history, request_id):
            if submission["replica"] in history.finals and not history.is_commit_waived(request_id):
                total += spend["amount"]
    return total


def compare_ledger(history: History, budget: str, *descendants: str) -> Violations:
    """A store that loses a spend's record is still charged for it, so `spent` may then exceed the known charges."""
    status, charged = history.finals[CLOUD]["budgets"][budget], sum_charges(history, budget, *descendants)
    may_exceed = status["escrow_cap"] and history.find_loss_window(None, 0, math.inf)
    if status["spent"] < charged or status["spent"] > charged and not may_exceed or status["overdraft"]:
        yield f"{budget} has spent {status['spent']} and the overdraft {status['overdraft']}, with charges of {charged}"


def check_isolated_spending(history: History) -> Violations:
    amounts: Counter[tuple[str, str]] = Counter()
    for request_id, submission in history.submissions.items():
        spend, decision = submission["action"].get("spend"), history.find_first_decision(request_id, "committed")
        if spend and decision and submission["isolation_id"] == decision["isolation_id"]:
            if not may_be_void(history, request_id) and decision["status"]["outcome"] != "not_run":
                amounts[submission["isolation_id"], spend["budget"]] += spend["amount"]
    for transfer in history.events["transfer"]:
        if transfer["is_acknowledged"] and transfer["isolation_id"] == transfer["end_isolation_id"]:
            amounts[transfer["isolation_id"], "tight"] += transfer["amount"]
    for isolation in history.events["isolation"]:
        for budget, share in isolation["shares"].items():
            if (amount := amounts[isolation["isolation_id"], budget]) > min(share, ESCROW_CAP):
                yield f"{isolation['isolation_id']} used {amount} of {budget} with the share {share}"


def check_budget_invariants(history: History) -> Violations:
    for event in history.events["budget"]:
        budget, cap = event["budget"], ESCROW_CAPS[event["budget"]["name"]]
        is_authoritative = event["replica"] == CLOUD and not history.is_near_restore(event["start"], event["end"])
        is_overdrawn = is_authoritative and (budget["overdraft"] or budget["exposure"] or budget["escrowed"] > cap)
        if is_overdrawn or budget["local_share"] > cap or budget["escrow_cap"] != cap:
            yield f"{describe_event(event)} shows {budget}"


def check_limit(history: History) -> Violations:
    limit = max([TIGHT_BUDGET["limit"], *(event["limit"] for event in history.events["limit"])])
    if (charged := sum_charges(history, "tight")) > limit:
        yield f"the charges of {charged} exceed the limit {limit}"


def check_ledger(history: History) -> Violations:
    yield from compare_ledger(history, "large")
    yield from compare_ledger(history, "tight")
