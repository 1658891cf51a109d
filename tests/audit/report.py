"""Runs every check on a record, and prints the counts and the violations."""

import re
from collections import Counter
from pathlib import Path

from .checks import CHECKS
from .checks.history import History
from .record import CLUSTER_RECORD, Event, list_household_records, read_events, read_household_events

MAX_EXAMPLE_COUNT = 3


def find_violations(events: list[Event]) -> dict[str, list[str]]:
    """Returns the violations in one household's events, by the name of their check."""
    history = History(events)
    if not history.has_final_state:
        failures = [event["detail"] for event in events if event["type"] in ("failure", "recorder_error")]
        return {"final_state": [*failures, "the record has no final state"]}
    violations = {name: list(check(history)) for name, check in CHECKS.items()}
    return {name: details for name, details in violations.items() if details}


def count_events(events: list[Event]) -> Counter[str]:
    counts = Counter(event["type"] for event in events)
    for event in events:
        if event["type"] == "write":
            counts["item_write"] += event["key_count"]
        elif event["type"] == "fault":
            counts[f"fault {event['fault']}"] += 1
        elif event["type"] == "replicas":
            counts["witness"] += event["witness_count"]
        elif event["type"] in ("answer", "erasure"):
            counts[f"{event['type']} acknowledged"] += event.get("is_acknowledged", event.get("status") == 200)
        elif event["type"] == "error":
            text = re.sub(r'".*"|[0-9a-f]{8,}|\d+', "N", event["detail"] or "")
            counts[f"error {event['status']} {text[:70]}"] += 1
        elif event["type"] == "final" and event["role"] == "owner":
            for status in event["actions"].values():
                counts[f"action {status['state']} {status['consistency'] or status['reason']}"] += 1
    return counts


def print_report(directory: Path) -> bool:
    """Returns whether the record keeps every promise."""
    counts, lines = count_events(read_events(directory, CLUSTER_RECORD)), []
    names = list_household_records(directory)
    for name in names:
        counts += count_events(read_events(directory, name))
        events = read_household_events(directory, name)
        for check_name, details in find_violations(events).items():
            lines.append(f"VIOLATION of {check_name} in {name} ({events[0]['profile']}), {len(details)} times")
            lines += [f"    {detail[-900:]}" for detail in details[:MAX_EXAMPLE_COUNT]]
    if not names:
        lines.append(f"no household has started: {read_events(directory, CLUSTER_RECORD)[-1]}")
    print("; ".join(f"{name}: {count}" for name, count in sorted(counts.items())), *lines, sep="\n")
    print(f"FAIL: the record is in {directory}" if lines else "PASS")
    return not lines
