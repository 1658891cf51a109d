"""P6: every action is decided, and every refusal has a cause in the record."""

import math

from ..record import Event
from ..scenario import VOID_OUTCOMES
from ..values import parse_sequence
from .history import History, Violations, describe_event
from .sequences import Sequences


def check_actions_are_decided(history: History) -> Violations:
    for request_id, submission in history.submissions.items():
        status = history.final_actions.get(request_id)
        is_decided = history.find_first_decision(request_id, "committed", "refused")
        if submission["replica"] in history.finals and (status["state"] == "held" if status else not is_decided):
            yield f"{request_id} of {submission['start']:.3f} is undecided: {status and status['reason']}"


class RefusalCauses:
    def __init__(self, history: History) -> None:
        self.history, self.sequences = history, Sequences(history)
        self.cancelled_ids = {event["request_id"] for event in history.events["cancellation"]}
        self.committed_keys = {submission["action"].get("idempotency_key") for submission in history.commits.values()}
        self.increment_times = {(s["key"], s["count"]): s["start"] for _, s, _ in history.iterate_commits("counter")}
        self.failed_group_ids = {
            history.submissions[event["request_id"]].get("group_id")
            for event in history.events["decision"]
            if event["status"]["state"] == "refused" and event["status"]["reason"] != "group_failed"
        }

    def has_changed_read(self, submission: Event, decision: Event) -> bool:
        if submission["purpose"] == "counter":
            return bool(self.increment_times.get((submission["key"], submission["count"]), math.inf) < decision["end"])
        if submission["purpose"] != "rule":
            return "value" in submission
        if decision["status"]["reason"] == "conflict" or submission["is_foreign"] or submission["page_count"] > 1:
            return True
        return bool(self.history.find_loss_window(None, submission["read_start"] - 10, decision["end"])) or any(
            parse_sequence(write["value"]) > submission["view"].get(write["keys"][0], 0)
            or write["value"] in self.sequences.late_values
            for write in self.sequences.rule_writes
            if write["start"] < decision["end"]
        )

    def has_failed_dependency(self, submission: Event) -> bool:
        actions, commits = self.history.final_actions, self.history.commits
        request_ids = submission["action"].get("depends_on", [])
        return any(name not in commits or actions[name]["outcome"] in VOID_OUTCOMES for name in request_ids)

    def may_have_lost_commit(self, submission: Event, decision: Event) -> bool:
        return bool(self.history.find_loss_window(submission["replica"], submission["start"], decision["end"]))

    def is_justified(self, request_id: str, submission: Event, decision: Event) -> bool:
        history, action, reason = self.history, submission["action"], decision["status"]["reason"]
        replica, start, end = (
            submission["replica"],
            submission.get("read_start") or submission["start"],
            decision["end"],
        )
        if reason == "policy" and "fresh_from device" in (decision["status"]["detail"] or ""):
            # The window is recorded just before the removal. No other fault justifies this refusal.
            window = history.find_loss_window(submission["fresh_replica"], 0, end, "remove_device")
            return bool(window and window["time"] < end)
        if reason in ("cancelled", "policy") and history.find_loss_window(replica, start, end, "remove_device"):
            return True
        if history.is_near_restore(start, end) or history.find_loss_window(replica, start, end):
            # A loss makes a read stale, and leaves only a trace of a commit. The final state may lack another action.
            causes_of_loss = {
                "stale_read": submission.get("read_start"),
                "conflict": submission.get("read_start"),
                "duplicate": "idempotency_key" in action or self.may_have_lost_commit(submission, decision),
                "dependency_failed": action.get("depends_on"),
                "group_failed": submission.get("group_id"),
            }
            if causes_of_loss.get(reason):
                return True
        if reason in ("stale_read", "conflict"):
            return self.has_changed_read(submission, decision)
        causes = {
            "cancelled": request_id in self.cancelled_ids,
            "over_budget": submission["purpose"] in ("buy", "treat"),
            "duplicate": "idempotency_key" in action and action["idempotency_key"] in self.committed_keys,
            "expired": end - submission["start"] > action.get("expires_in_s", math.inf) - 0.5,
            "unavailable": action.get("on_unavailable") == "refuse",
            "denied": any(answer["verdict"] == "deny" for answer in history.answers[request_id]),
            "group_failed": submission.get("group_id") and submission["group_id"] in self.failed_group_ids,
            "dependency_failed": self.has_failed_dependency(submission),
        }
        return bool(causes.get(reason))


def check_refusals_have_causes(history: History) -> Violations:
    causes = RefusalCauses(history)
    for request_id, submission in history.submissions.items():
        decision = history.find_first_decision(request_id, "committed", "refused")
        if decision and decision["status"]["state"] == "refused" and submission["purpose"] != "forbidden":
            if not causes.is_justified(request_id, submission, decision):
                reason = f"{decision['status']['reason']} ({decision['status']['detail']})"
                yield f"the {submission['purpose']} action {request_id} got {reason} for {describe_event(decision)}"
