"""The record of a run: one JSON Lines file for the cluster and one for each household.

Every event has a `type` and a `time`. An event of a client also has `replica`, `client`, `start` and `end`, and the
`epoch` of its replica and the `cloud_epoch` at both times. An epoch increases when a fault discards stored data.
All times are seconds of the machine's monotonic clock.
"""

import json
import lzma
import os
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Event = Json
CLUSTER_RECORD = "cluster"

get_time = time.monotonic


class RecordWriter:
    """Appends each event with one system call, so threads and processes can share a file."""

    def __init__(self, directory: Path, name: str) -> None:
        self.descriptor = os.open(directory / f"{name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def append_event(self, event_type: str, /, **fields: Any) -> None:
        os.write(self.descriptor, (json.dumps({"type": event_type, "time": get_time(), **fields}) + "\n").encode())


def read_events(directory: Path, name: str) -> list[Event]:
    (path,) = directory.glob(f"{name}.jsonl*")
    data = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
    return [json.loads(line) for line in data.splitlines()]


def list_household_records(directory: Path) -> list[str]:
    return sorted(path.name.split(".")[0] for path in directory.glob("household*.jsonl*"))


def read_household_events(directory: Path, name: str) -> list[Event]:
    """Returns a household's events, and the cluster's events that name this household or none."""
    events = read_events(directory, name)
    household_id = events[0]["household"]
    cluster_events = read_events(directory, CLUSTER_RECORD)
    return events + [event for event in cluster_events if event.get("household", household_id) == household_id]


def group_events(events: Iterable[Event], field: str) -> defaultdict[Any, list[Event]]:
    groups = defaultdict(list)
    for event in events:
        groups[event[field]].append(event)
    return groups
