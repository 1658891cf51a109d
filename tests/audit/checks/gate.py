"""P3: a gated action commits only on current reads, at most once, and its decision is final."""

import math
from collections import Counter, defaultdict

from ..record import Event
from ..scenario import CLOUD, VOID_OUTCOMES
from ..values import get_value_ids, parse_sequence
from .history import History, Violations, describe_event, summarize_status
from .sequences import Sequences


def check_counters(history: History) -> Violations:
    """Exactly one increment commits on each value of a counter."""
    counts: defaultdict[str, Counter[int]] = defaultdict(Counter)
    for _, submission, _ in history.iterate_commits("counter"):
        counts[submission["key"]][submission["count"]] += 1
    for key, read_counts in counts.items():
        values = [int(value.split()[0]) for value in get_value_ids(history.final_items.get(key, []))]
        wrong_counts = {count: read_counts[count] for count in range(max(read_counts) + 1) if read_counts[count] != 1}
        if values != [read_counts.total()] or wrong_counts:
            yield f"{key} is {values} after {read_counts.total()} commits; commits by value read: {wrong_counts}"
    for read in history.list_reads("counter/"):
        if len(read["items"][read["key"]]) > 1:
            yield f"{describe_event(read)} shows a conflict: {read['items']}"


def check_commits_saw_confirmed_rules(history: History) -> Violations:
    sequences = Sequences(history)
    bounds = sequences.compute_bounds()
    for request_id, submission, _ in history.iterate_commits("rule"):
        decision, view = history.find_first_decision(request_id, "committed"), sequences.relax_view(submission["view"])
        if decision and submission["cloud_epoch"] == decision["end_cloud_epoch"]:
            if missing := bounds.find_missing((CLOUD, submission["cloud_epoch"]), "rule/", view, submission["start"]):
                yield f"{request_id} committed, although in its read {missing}"


def list_missed_rules(sequences: Sequences, submission: Event) -> list[Event]:
    """Returns the writes of rules that were saved before the submission, and that its read lacks."""
    view = sequences.relax_view(submission["view"])
    return [
        write
        for write in sequences.rule_writes
        if write["is_acknowledged"] and write["end"] < submission["start"]
        if view.get(write["keys"][0], 0) < parse_sequence(write["value"])
    ]


def check_commits_saw_fresh_rules(history: History) -> Violations:
    """The gate has the earlier writes of the submitter, and of the devices in `fresh_from`."""
    sequences = Sequences(history)
    for request_id, submission, _ in history.iterate_commits("rule"):
        decision, fresh_replica = history.find_first_decision(request_id, "committed"), submission["fresh_replica"]
        if not decision or submission["cloud_epoch"] != decision["end_cloud_epoch"]:
            continue
        # The sync of either store of a copied device satisfies `fresh_from`.
        if fresh_replica and history.find_loss_window(fresh_replica, 0, decision["end"], "copy_store"):
            fresh_replica = None
        for write in list_missed_rules(sequences, submission):
            if write["replica"] in (fresh_replica, submission["replica"]) and not history.is_in_loss_window(write):
                yield f"{request_id} committed without {write['value']} of {describe_event(write)}"


def check_late_writes_contest(history: History) -> Violations:
    """The author of a write that precedes the submission had not seen the commit."""
    sequences = Sequences(history)
    for request_id, submission, status in history.iterate_commits("rule"):
        missed = [write["value"] for write in list_missed_rules(sequences, submission) if write["is_durable"]]
        if missed and not status["contested"] and submission["replica"] in history.finals:
            if not history.find_loss_window(submission["replica"], submission["start"], math.inf):
                yield f"{request_id} of {submission['start']:.3f} is not contested by {missed}"


def check_contested_flags_have_causes(history: History) -> Violations:
    for request_id, submission, status in history.iterate_commits("uncontended"):
        follows_loss = any(window["end"] > submission["start"] for window in history.events["loss_window"])
        if status["contested"] and not (status["contested_cause"] == "unverifiable" and follows_loss):
            yield f"{request_id} is contested ({status['contested_cause']}), although nobody wrote its read"


def check_idempotency_keys(history: History) -> Violations:
    request_ids = defaultdict(list)
    for request_id, submission, status in history.iterate_commits("idempotent"):
        if status["outcome"] not in VOID_OUTCOMES:
            request_ids[submission["action"]["idempotency_key"]].append(request_id)
    yield from (f"{ids} all committed with {key}" for key, ids in request_ids.items() if len(ids) > 1)


def may_lose_decision(history: History, submission: Event, decision: Event) -> bool:
    """Returns whether every replica that had the decision may have lost it."""
    replica = submission["replica"]
    if history.find_loss_window(replica, submission["start"], decision["end"]):
        if replica == CLOUD or decision["status"]["decided_at_ms"] is None:
            return True
    return history.is_decision_waived(decision)


def check_decisions_are_final(history: History) -> Violations:
    for request_id, submission in history.submissions.items():
        final = history.final_actions.get(request_id)
        for decision in history.decisions[request_id]:
            status = decision["status"]
            has_other_state = status["state"] not in ("held", final["state"] if final else "refused")
            has_other_outcome = final and status["outcome"] not in (None, "unknown", final["outcome"])
            if has_other_state or has_other_outcome and not history.is_in_loss_window(decision):
                if not may_lose_decision(history, submission, decision):
                    answer = f"{summarize_status(status)} {status['reason']} for {describe_event(decision)}"
                    yield f"{request_id} was {answer}, and is finally {summarize_status(final)}"
                    break


def check_cancellations_are_answered(history: History) -> Violations:
    for request_id, submission, status in history.iterate_commits():
        for decision in history.decisions[request_id]:
            is_answered = status["outcome"] == "not_run" or status["reason"] == "not_cancelled"
            if decision["operation"] == "action/cancel" and not is_answered:
                if not history.find_loss_window(submission["replica"], decision["start"], decision["end"] + 30):
                    yield f"{request_id} ignores the cancellation by {describe_event(decision)}: {status}"
