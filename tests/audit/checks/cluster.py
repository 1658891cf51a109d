"""The cluster's own promises: progress, witnesses during an outage, placements and external ids."""

from ..scenario import CLOUD
from .history import History, Violations, describe_event


def check_programs_neither_crash_nor_stall(history: History) -> Violations:
    yield from (f"at {event['time']:.3f}: {event['detail']}" for event in history.events["failure"])


def check_recorder_has_no_error(history: History) -> Violations:
    yield from (event["detail"] for event in history.events["recorder_error"])


def check_household_is_never_denied(history: History) -> Violations:
    for error in history.events["error"]:
        is_denial = error["status"] == 401 or error["status"] == 404 and "household" in error["detail"]
        if error["replica"] == CLOUD and is_denial and "JWT" not in error["detail"]:
            yield f"{describe_event(error)} got {error['status']}: {error['detail']}"


def check_intact_stores_do_not_fail(history: History) -> Violations:
    for error in history.events["error"]:
        if error["replica"] != CLOUD and "store failure" in (error["detail"] or ""):
            if not history.is_near_damage(error):
                yield f"{describe_event(error)} got {error['detail']}"


def check_survivors_recover(history: History) -> Violations:
    """During an outage, every shard recovers from one restart at a time, with any disk."""
    for step in history.events["outage_step"]:
        if step["unready_groups"]:
            yield f"the survivors stall after {step['step']} at {step['time']:.3f}: {step['unready_groups']}"


def check_placement(history: History) -> Violations:
    """No replica or witness of a placed household's shard is outside its regions."""
    household = history.events["household"][0]
    regions = next(event["regions"] for event in history.events["creation"] if event["index"] == household["index"])
    shard = int(household["household"].split("-")[0])
    for event in history.events["replicas"]:
        if regions and shard in event["shards"] and event["region"] not in regions:
            yield f"node {event['node']} in {event['region']} has shard {shard} at {event['time']:.3f}"


def check_external_id(history: History) -> Violations:
    household = history.events["household"][0]
    for event in history.events["creation"]:
        if event["index"] == household["index"] and event["household_id"] != household["household"]:
            yield f"a repeated creation returned {event['household_id']}, expected {household['household']}"
