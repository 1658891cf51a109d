"""A group commits whole. The effects of a group or a sequence run in order, and each only after a success."""

import math

from ..record import Event, group_events
from ..values import get_value_ids
from .history import History, Violations, describe_event, summarize_status


def may_lose_part_of_group(history: History, members: list[Event]) -> bool:
    """A repair returns only the intact records of a commit that the cloud has lost. A rollback loses all or none."""
    replica = members[0]["replica"]
    request_ids = [member["action"]["request_id"] for member in members]
    statuses = [history.final_actions[request_id] for request_id in request_ids if request_id in history.commits]
    return any(history.is_status_waived(replica, status, "damage_store") for status in statuses)


def check_groups_are_atomic(history: History) -> Violations:
    for decision in history.events["group_decision"]:
        if len(set(decision["states"])) > 1:
            yield f"{decision['group_id']} has the states {decision['states']} for {describe_event(decision)}"
    submissions = [submission for submission in history.submissions.values() if submission.get("group_id")]
    for group_id, members in group_events(submissions, "group_id").items():
        are_committed = [member["action"]["request_id"] in history.commits for member in members]
        if any(are_committed) != all(are_committed) and not may_lose_part_of_group(history, members):
            yield f"only a part of {group_id} is committed: {are_committed}"


def get_success_time(history: History, request_id: str) -> float:
    """Returns the earliest time at which an executor or a report may have claimed the action's success."""
    if request_id in history.commits and history.submissions[request_id]["action"]["executor"] == "none":
        return -math.inf
    times = [effect["time"] for effect in history.effects[request_id] if effect["outcome"] == "succeeded"]
    times += [report["start"] for report in history.reports[request_id] if report["report"]["outcome"] == "succeeded"]
    return float(min(times, default=math.inf))


def check_effects_are_ordered(history: History) -> Violations:
    for request_id, submission in history.submissions.items():
        for predecessor in submission.get("predecessors", []):
            for effect in history.effects[request_id]:
                if effect["time"] < get_success_time(history, predecessor):
                    yield f"{request_id} ran at {effect['time']:.3f}, before {predecessor} succeeded"


def check_dependencies_have_succeeded(history: History) -> Violations:
    for request_id, submission, _ in history.iterate_commits("sequence"):
        decision = history.find_first_decision(request_id, "committed")
        for predecessor in submission["predecessors"]:
            success_time = get_success_time(history, predecessor)
            if (
                predecessor not in history.commits
                or success_time == math.inf
                or decision
                and decision["end"] < success_time
            ):
                status = summarize_status(history.final_actions.get(predecessor))
                yield f"{request_id} committed before {predecessor} succeeded, which is finally {status}"


def check_action_writes(history: History) -> Violations:
    """`writes` exist exactly after a commit, and `writes_on_success` exactly after a success."""
    for request_id, submission in history.submissions.items():
        if "commit_key" not in submission:
            continue
        status = history.final_actions.get(request_id)
        is_committed = request_id in history.commits
        has_succeeded = is_committed and history.final_actions[request_id]["outcome"] == "succeeded"
        for key, is_expected in ((submission["commit_key"], is_committed), (submission["success_key"], has_succeeded)):
            values = get_value_ids(history.final_items.get(key, []))
            if values != ({request_id} if is_expected else set()):
                yield f"{key} has {values}, and the action of {submission['start']:.3f} is {summarize_status(status)}"
