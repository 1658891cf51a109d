"""Selects and edits the events of a history."""

from collections.abc import Callable, Iterable
from typing import Any

from ..checks.history import History
from ..record import Event, Json
from ..scenario import CLOUD

Mutation = Callable[[History], object]


def update_all(events: Iterable[Json], **fields: Any) -> None:
    for event in events:
        event.update(fields)


def append_event(history: History, event_type: str, **fields: Any) -> None:
    history.events[event_type].append({"type": event_type, "time": 0, **fields})


def list_submissions(history: History, purpose: str | None = None) -> list[Event]:
    """Returns those of committed actions."""
    return [submission for _, submission, _ in history.iterate_commits(purpose)]


def list_statuses(history: History, purpose: str | None = None) -> list[Json]:
    """Returns the cloud's final statuses of committed actions."""
    return [status for _, _, status in history.iterate_commits(purpose)]


def list_decisions(history: History, purpose: str) -> list[Event]:
    """Returns the answers for actions that finally commit."""
    return [event for request_id, _, _ in history.iterate_commits(purpose) for event in history.decisions[request_id]]


def list_nonempty_reads(history: History, prefix: str) -> list[Event]:
    return [read for read in history.list_reads(prefix) if any(read["items"].values())]


def get_cloud_items(history: History) -> Json:
    items: Json = history.finals[CLOUD]["items"]
    return items


def delete_final_keys(history: History, prefix: str) -> None:
    items = get_cloud_items(history)
    for key in [key for key in items if key.startswith(prefix)]:
        del items[key]


def repeat_reads_later(history: History, reads: list[Event]) -> None:
    """Makes a replica return to the states of `reads`."""
    history.events["read"] += [read | {"start": 1e9, "end": 1e9 + 1} for read in reads]


def accept_probes(history: History, rule: str) -> None:
    update_all((probe for probe in history.events["probe"] if probe["rule"] == rule), status=200)


def build_error(history: History, **fields: Any) -> Event:
    return history.events["read"][0] | {"type": "error", "detail": "", "isolation_id": None, **fields}
