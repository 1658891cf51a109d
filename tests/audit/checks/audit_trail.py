"""`action audit` shows who submitted and approved an action, what it read, and its payload."""

from ..scenario import APPROVAL_THRESHOLD
from .history import History, Violations


def check_audit_trails(history: History) -> Violations:
    for event in history.events["audit_trail"]:
        request_id, trail = event["request_id"], event["trail"]
        submission = history.commits.get(request_id)
        if not submission:
            continue
        action = submission["action"]
        is_approved = action["kind"] == "order" and action["spend"]["amount"] > APPROVAL_THRESHOLD
        expected = {
            "member": submission["member"],
            "state": "committed",
            "approver": history.owner_final["replica"] if is_approved else None,
            "reads": [(submission["key"], sorted(submission["read_versions"]))] if "key" in submission else [],
            # Other payloads are shown only by the submitter, or up to a size.
            "payload_id": trail["payload_id"] and request_id,
        }
        actual = trail | {
            "approver": trail["approved_by"] and trail["approved_by"]["member"],
            "reads": [(read["key"], sorted(read["versions"])) for read in trail["reads"]],
        }
        if differences := {name: (actual[name], value) for name, value in expected.items() if actual[name] != value}:
            yield f"{event['replica']} shows {request_id} with (actual, expected) {differences}"
