"""P3: an effect runs at most once, only after a commit, and its outcome is what its executor reported."""

from ..scenario import UNGATED_KINDS, VOID_OUTCOMES
from .history import History, Violations, describe_event, summarize_status


def check_effects_run_once(history: History) -> Violations:
    for request_id, effects in history.effects.items():
        if len(effects) > 1:
            yield f"{request_id} ran at {[(effect['executor'], round(effect['time'], 3)) for effect in effects]}"


def check_effects_follow_commits(history: History) -> Violations:
    for effect in history.events["effect"]:
        request_id, time = effect["request_id"], effect["time"]
        submission, status = history.submissions.get(request_id), history.final_actions.get(request_id)
        if request_id in history.commits or history.is_commit_waived(request_id):
            continue
        # A store may lose its own commit before it has synchronized. The gate then refuses a retry as a duplicate.
        is_ungated = submission and submission["purpose"] in UNGATED_KINDS and effect["executor"] == "device"
        is_lost = submission and is_ungated and history.find_loss_window(submission["replica"], time - 1, time)
        if not is_lost or status and status["reason"] != "duplicate":
            yield f"{request_id} ran at {time:.3f}, and finally has the status {status}"


def check_effect_contents(history: History) -> Violations:
    for effect in history.events["effect"]:
        submission = history.submissions.get(effect["request_id"])
        is_other_executor = submission and submission["action"]["executor"] != effect["executor"]
        if (
            is_other_executor
            or effect["payload_id"] != effect["request_id"]
            or not effect.get("has_valid_headers", True)
        ):
            yield f"wrong executor, payload or signature: {effect}"


def check_outcomes(history: History) -> Violations:
    contradicted_ids = {event["request_id"] for event in history.events["contradiction"] if event["is_acknowledged"]}
    for request_id, submission, status in history.iterate_commits():
        outcome, effects = status["outcome"], history.effects[request_id]
        reported = [event["outcome"] for event in effects] + [
            e["report"]["outcome"] for e in history.reports[request_id]
        ]
        reported += ["failed"] * (request_id in contradicted_ids)
        if outcome == "not_run" and effects or outcome in ("succeeded", "failed") and outcome not in reported:
            yield f"{request_id} of {submission['start']:.3f} is {outcome} ({status['reason']}), after {reported}"


def check_effects_end(history: History) -> Violations:
    """Only a group's effect may stay pending, behind an unknown outcome."""
    for request_id, submission, status in history.iterate_commits():
        outcomes = [history.final_actions.get(name, {}).get("outcome") for name in submission.get("predecessors", [])]
        if submission["action"]["executor"] != "none" and status["outcome"] is None and "unknown" not in outcomes:
            yield f"{request_id} of {submission['start']:.3f} has no outcome: {submission['action']}"


def check_reports(history: History) -> Violations:
    """A report replaces an unknown outcome, and no other."""
    for request_id, _, status in history.iterate_commits():
        for report in history.reports[request_id]:
            if report["is_acknowledged"] and not history.is_in_loss_window(report):
                if status["outcome"] != report["report"]["outcome"]:
                    yield f"{request_id} is {status['outcome']} after {report['report']} by {describe_event(report)}"
    for event in history.events["contradiction"]:
        if event["is_acknowledged"] and not history.is_in_loss_window(event):
            if not history.is_near_restore(event["start"], event["end"]):
                yield f"{describe_event(event)} replaced the success of {event['request_id']}"


def check_charges(history: History) -> Violations:
    """An action is charged what was reported, or else its declared amount, less its refunds."""
    for request_id, submission, status in history.iterate_commits():
        spend, refunds = submission["action"].get("spend"), history.refunds[request_id]
        if not spend:
            continue
        charges = [event["charged"] for event in history.effects[request_id]]
        charges += [event["report"].get("charged") for event in history.reports[request_id]]
        costs = {0} if status["outcome"] in VOID_OUTCOMES else {spend["amount"]}
        if status["outcome"] == "succeeded" and charges:
            costs = {spend["amount"] if charge is None else charge for charge in charges}
        certain_count = sum(
            event["is_acknowledged"] and not (event["replica"] == "cloud" and history.is_in_loss_window(event))
            for event in refunds
        )
        allowed = {max(0, cost - count) for cost in costs for count in range(certain_count, len(refunds) + 1)}
        if status["charged"] not in allowed:
            yield f"{request_id} is {summarize_status(status)}, expected a charge in {allowed}"


def check_paused_outbox(history: History) -> Violations:
    """A request that has started before the pause gets 1 s to arrive."""
    for pause in history.events["setting"]:
        for effect in history.events["effect"] if pause["command"] == "pause-outbox" else []:
            if effect["executor"] == "cloud" and pause["start"] + 1 < effect["time"] < pause["end"]:
                yield f"{effect['request_id']} was sent at {effect['time']:.3f}, after a pause at {pause['start']:.3f}"
