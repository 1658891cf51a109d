"""Between two resets, the event feed has every decision and outcome, truthfully and in each household's order."""

from collections import defaultdict

from ..record import Json
from ..scenario import CLOUD, PRIVATE_SCOPE
from .history import History, Violations, summarize_status


def get_feed_start(history: History) -> float:
    """Returns the time of the last reset, or of the first cursor."""
    return float(history.events["feed_start"][-1]["end"])


def list_feed_events(history: History, start: float = 0) -> list[Json]:
    """Returns the first delivery of each event about an action that was submitted after `start`."""
    events: dict[tuple[str, str], Json] = {}
    for event in (event for page in history.events["feed_page"] for event in page["events"]):
        if history.submissions.get(event["request_id"], {"start": 0})["start"] > start:
            events.setdefault((event["request_id"], event["type"]), event)
    return list(events.values())


def check_feed_is_complete(history: History) -> Violations:
    start = get_feed_start(history)
    delivered = {(event["request_id"], event["type"]) for event in list_feed_events(history, start)}
    for request_id, status in history.finals[CLOUD]["actions"].items():
        if history.submissions.get(request_id, {"start": 0})["start"] > start:
            expectations = {
                "decided": status["state"] != "held",
                "finished": status["outcome"],
                "contested": status["contested"],
            }
            for name, is_expected in expectations.items():
                if is_expected and (request_id, f"action.{name}") not in delivered:
                    yield f"the feed has no action.{name} for {request_id}, which is {summarize_status(status)}"


def check_feed_is_truthful(history: History) -> Violations:
    """An event is sent only once it is archived, so no restore changes its decision."""
    for event in list_feed_events(history):
        request_id, status = event["request_id"], history.final_actions.get(event["request_id"])
        if history.submissions[request_id]["action"].get("scope") == PRIVATE_SCOPE:
            yield f"the feed has the private action {request_id}"
        elif event["state"] != "held" and (not status or status["state"] != event["state"]):
            yield f"the feed has {event}, and the action is finally {summarize_status(status)}"


def check_feed_is_ordered(history: History) -> Violations:
    """The increments of a counter come in the order of their values, and no first `action.held` follows a decision."""
    counts, decided_ids = defaultdict(list), set()
    for event in list_feed_events(history, get_feed_start(history)):
        submission = history.submissions[event["request_id"]]
        if event["type"] == "action.held" and event["request_id"] in decided_ids:
            yield f"{event['request_id']} is held after its decision"
        if event["type"] == "action.decided":
            decided_ids.add(event["request_id"])
            if submission["purpose"] == "counter" and event["state"] == "committed":
                counts[submission["key"]].append(submission["count"])
    yield from (
        f"the increments of {key} are out of order" for key, values in counts.items() if values != sorted(values)
    )


def check_feed_resets_have_causes(history: History) -> Violations:
    """Only a restore resets a consumer that keeps up."""
    for event in history.events["feed_start"]:
        if event["is_reset"] and not history.find_loss_window(CLOUD, 0, event["end"]):
            yield f"the feed was reset at {event['end']:.3f} without a restore"
