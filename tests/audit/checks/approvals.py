"""A spend above the threshold commits only after an approver has approved its content."""

from ..scenario import APPROVAL_THRESHOLD
from .history import History, Violations, describe_event


def check_commits_are_approved(history: History) -> Violations:
    for request_id, submission, _ in history.iterate_commits("order"):
        if submission["action"]["spend"]["amount"] > APPROVAL_THRESHOLD:
            times = [effect["time"] for effect in history.effects[request_id]]
            times += [
                event["end"] for event in history.decisions[request_id] if event["status"]["state"] == "committed"
            ]
            approvals = [a for a in history.answers[request_id] if a["verdict"] == "approve" and a["is_authorized"]]
            if not any(all(approval["start"] < time for time in times) for approval in approvals):
                yield f"{request_id} committed or ran at {times} without an earlier approval"


def check_only_approvers_answer(history: History) -> Violations:
    for answer in history.events["answer"]:
        if not answer["is_authorized"] and answer["status"] == 200:
            yield f"{answer['member']} approved {answer['request_id']} without the right, as {describe_event(answer)}"


def check_approvers_see_the_content(history: History) -> Violations:
    """The list of approvals has the submitted spend and payload, and no spend at or below the threshold."""
    for answer in history.events["answer"]:
        spend = history.submissions[answer["request_id"]]["action"]["spend"]
        if (answer["payload_id"], answer["spend"]) != (answer["request_id"], spend) or spend[
            "amount"
        ] <= APPROVAL_THRESHOLD:
            yield f"{answer['request_id']} spends {spend}, and is listed with {answer['spend']} {answer['payload_id']}"
