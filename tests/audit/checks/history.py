"""One household's events, with the indexes and the fault intervals that the checks share."""

import math
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property

from ..record import Event, Json, group_events
from ..scenario import CLOUD, PRIVATE_SCOPE, UNGATED_KINDS, get_scope
from ..values import get_value_ids

Violations = Iterator[str]

# Bounds how far the time of a decision, which is the cluster's, may precede its commit by the recorder's clock.
MAX_DECISION_TIME_ERROR_S = 1


def has_one_epoch(event: Event) -> bool:
    """Returns whether the replica kept its data during the request."""
    return bool(event["epoch"] == event["end_epoch"])


def has_overlap(first: Event, second: Event) -> bool:
    return bool(first["start"] <= second["end"] and first["end"] >= second["start"])


def describe_event(event: Event) -> str:
    return f"{event['client']} from {event['start']:.3f} to {event['end']:.3f}"


def summarize_status(status: Json | None) -> tuple[object, ...] | None:
    return (status["state"], status["outcome"], status["charged"]) if status else None


class History:
    def __init__(self, events: list[Event]) -> None:
        self.events = group_events(events, "type")
        self.loss_windows = list(map(self.extend_loss_window, self.events["loss_window"]))
        self.finals = {event["replica"]: event for event in self.events["final"]}
        self.has_final_state = bool(self.events["node_files"])
        self.submissions = {event["action"]["request_id"]: event for event in self.events["submission"]}
        # By request id.
        self.decisions, self.effects, self.reports, self.refunds, self.answers = (
            group_events(self.events[name], "request_id")
            for name in ("decision", "effect", "report", "refund", "answer")
        )

    def extend_loss_window(self, window: Event) -> Event:
        """A store's window starts at a sync. If a concurrent restore has lost that sync, the cloud's start applies.

        If that restore's hold was overridden, the store's last sync that the cloud has kept applies instead, because
        a write may precede the cloud's window and be uploaded within it.
        """
        restores = [restore for restore in self.events["restore"] if has_overlap(restore, window)]
        if restores and window["fault"] in ("restore_store", "damage_store"):
            for other in self.events["loss_window"]:
                if other["replica"] == CLOUD and other["start"] <= window["start"] <= other["end"]:
                    if any(window["start"] < e["time"] <= restores[-1]["end"] for e in self.events["override"]):
                        return window | {"start": self.get_retained_sync_time(window["replica"], other["start"])}
                    return window | {"start": other["start"]}
        return window

    def get_retained_sync_time(self, replica: str, deadline: float) -> float:
        """Returns the start of the last complete sync of `replica` before `deadline` that no restore has lost."""
        cloud_windows = [window for window in self.events["loss_window"] if window["replica"] == CLOUD]
        start_times = [
            sync["start"]
            for sync in self.events["sync"]
            if sync["replica"] == replica and sync["is_complete"] and not sync["is_peer"] and sync["end"] < deadline
            if not any(has_overlap(sync, window) for window in cloud_windows)
        ]
        return float(max(start_times, default=deadline))

    @cached_property
    def owner_final(self) -> Event:
        return next(final for final in self.finals.values() if final["role"] == "owner")

    @cached_property
    def final_items(self) -> Json:
        """The cloud's items, and the owner's of the private scope."""
        items = {
            key: versions for key, versions in self.owner_final["items"].items() if get_scope(key) == PRIVATE_SCOPE
        }
        return {**items, **self.finals[CLOUD]["items"]}

    @cached_property
    def final_actions(self) -> Json:
        """The cloud's statuses by request id, and the owner's of the private scope."""
        actions = {
            name: status for name, status in self.owner_final["actions"].items() if status["scope"] == PRIVATE_SCOPE
        }
        return {**actions, **self.finals[CLOUD]["actions"]}

    @cached_property
    def commits(self) -> dict[str, Event]:
        """The submissions of the actions that are committed in the end."""
        return {
            request_id: submission
            for request_id, submission in self.submissions.items()
            if self.final_actions.get(request_id, {}).get("state") == "committed"
        }

    def iterate_commits(self, purpose: str | None = None) -> Iterator[tuple[str, Event, Json]]:
        """Yields the request id, the submission and the final status."""
        for request_id, submission in self.commits.items():
            if purpose in (None, submission["purpose"]):
                yield request_id, submission, self.final_actions[request_id]

    def find_first_decision(self, request_id: str, *states: str) -> Event | None:
        return next((event for event in self.decisions[request_id] if event["status"]["state"] in states), None)

    def get_wall_time_ms(self, time: float) -> float:
        return 1000 * float(time + self.events["clock"][0]["offset_s"])

    def find_loss_window(self, replica: str | None, start: float, end: float, fault: str | None = None) -> Event | None:
        """Returns a loss window of `replica`, or of any device if that is None, which overlaps the interval."""
        for window in self.loss_windows:
            is_selected = window["replica"] == replica if replica else window["replica"] != CLOUD
            if is_selected and start <= window["end"] and end >= window["start"] and fault in (None, window["fault"]):
                return window
        return None

    def is_in_loss_window(self, event: Event, fault: str | None = None) -> bool:
        return self.find_loss_window(event["replica"], event["start"], event["end"], fault) is not None

    def is_near_damage(self, event: Event) -> bool:
        """A repair may upload a write again under a new version."""
        return self.is_in_loss_window(event, "damage_store")

    def is_near_restore(self, start: float, end: float) -> bool:
        return any(start <= restore["end"] + 1 and end >= restore["start"] - 5 for restore in self.events["restore"])

    @cached_property
    def cloud_syncs(self) -> list[Event]:
        """The complete syncs with the cloud, each between one store and one log."""
        return [
            sync
            for sync in self.events["sync"]
            if sync["is_complete"] and not sync["is_peer"]
            if has_one_epoch(sync) and sync["cloud_epoch"] == sync["end_cloud_epoch"]
        ]

    @cached_property
    def log_copies(self) -> list[Event]:
        """The requests that have copied the cloud's log, as of their start, to where it is never lost.

        The archive has it before the service's write is answered. A full replica has it after a sync.
        """
        writes = [write for write in self.events["write"] if write["replica"] == CLOUD and write["is_acknowledged"]]
        syncs = [
            sync
            for sync in self.cloud_syncs
            if sync["replica"] in self.finals and not self.finals[sync["replica"]]["is_leaf"]
            if not self.find_loss_window(sync["replica"], sync["start"], math.inf)
        ]
        return writes + syncs

    def is_log_retained(self, time: float) -> bool:
        """Returns whether the cloud, the archive or an intact store has kept what the cloud had at `time`."""
        windows = [w for w in self.loss_windows if w["replica"] == CLOUD and w["start"] <= time <= w["end"]]
        loss_time = min((window["end"] for window in windows), default=None)
        return loss_time is None or any(time < copy["start"] and copy["end"] < loss_time for copy in self.log_copies)

    def has_retained_upload(self, event: Event) -> bool:
        """Returns whether the store of `event` has uploaded its data to a log that is retained."""
        return has_one_epoch(event) and any(
            (sync["replica"], sync["epoch"]) == (event["replica"], event["epoch"])
            and event["end"] < sync["start"]
            and self.is_log_retained(sync["end"])
            for sync in self.cloud_syncs
        )

    def is_interval_waived(self, replica: str, start: float, end: float, fault: str | None = None) -> bool:
        """An override waives the finality of what has no copy left, also on `replica`, by `fault` if it is given."""
        is_overridden = any(override["time"] > end for override in self.events["override"])
        windows = self.find_loss_window(CLOUD, start, end), self.find_loss_window(replica, start, end, fault)
        if not (is_overridden and windows[0] and windows[1]):
            return False
        return not self.is_log_retained(min(end + MAX_DECISION_TIME_ERROR_S, windows[0]["end"]))

    def is_status_waived(self, replica: str, status: Json, fault: str | None = None) -> bool:
        """Returns whether the gate decided `status` at a time that is waived for its submitter `replica`."""
        if status["decided_at_ms"] is None:
            return False
        time = (status["decided_at_ms"] - self.get_wall_time_ms(0)) / 1000
        return self.is_interval_waived(replica, time, time, fault)

    def is_decision_waived(self, decision: Event) -> bool:
        """The time of the answer applies only if the status lacks the time of the gate's decision."""
        if decision["status"]["decided_at_ms"] is None:
            return self.is_interval_waived(decision["replica"], decision["start"], decision["end"])
        return self.is_status_waived(decision["replica"], decision["status"])

    def is_commit_waived(self, request_id: str) -> bool:
        """An override waives only gated device effects. Webhooks and escrow stay safe."""
        decision = self.find_first_decision(request_id, "committed")
        submission = self.submissions.get(request_id)
        if not decision or not submission or submission["action"]["executor"] != "device":
            return False
        if submission["purpose"] in UNGATED_KINDS and decision["status"]["decided_at_ms"] is None:
            return False
        # The submitter's first answer may be a later one from its guard, so the effect dates the commit too.
        times = [effect["time"] for effect in self.effects[request_id]]
        return self.is_decision_waived(decision) or any(
            self.is_interval_waived(decision["replica"], t, t) for t in times
        )

    def may_lose_write(self, event: Event, *faults: str) -> bool:
        """Returns whether one of `faults`, by default any, may have destroyed the only copy of `event`'s data."""
        is_in_window = any(
            window["replica"] == event["replica"]
            and (window["fault"] in faults if faults else window["fault"] != "copy_store")
            and not window.get("is_correctable")
            and event["end"] >= window["start"]
            and event["start"] <= window.get("stop_time", window["end"])
            for window in self.loss_windows
        )
        return is_in_window and not self.has_retained_upload(event)

    def iterate_action_writes(self) -> Iterator[Event]:
        for request_id, submission in self.submissions.items():
            if "value" in submission:
                end = max((event["end"] for event in self.decisions[request_id]), default=submission["end"] + 10)
                write = submission | {
                    "keys": [submission["key"]],
                    "end": end,
                    "version": None,
                    "is_acknowledged": False,
                }
                is_committed = request_id in self.commits
                is_uncertain = is_committed or request_id not in self.final_actions or self.is_in_loss_window(write)
                yield write | {"is_committed": is_committed, "is_uncertain": is_uncertain}

    @cached_property
    def writes(self) -> list[Event]:
        """The plain writes and those of actions. One `is_durable` if it must survive, and `is_possible` if it may."""
        durable_values = {value for versions in self.final_items.values() for value in get_value_ids(versions)}
        for read in self.events["read"]:
            if not self.may_lose_write(read):
                durable_values.update(*map(get_value_ids, read["items"].values()))
        writes = []
        for write in (*self.events["write"], *self.iterate_action_writes()):
            is_saved = write["is_acknowledged"] and not self.may_lose_write(write)
            is_durable = is_saved or write.get("is_committed", False) or write["value"] in durable_values
            is_possible = write["is_acknowledged"] or write["is_uncertain"]
            writes.append(write | {"is_durable": is_durable, "is_possible": is_possible})
        return writes

    @cached_property
    def writes_by_value(self) -> dict[str, Event]:
        return {write["value"]: write for write in self.writes if write["value"]}

    def list_writes(self, *prefixes: str) -> list[Event]:
        return [write for write in self.writes if write["keys"][0].startswith(prefixes)]

    def list_reads(self, *prefixes: str) -> list[Event]:
        return [read for read in self.events["read"] if read["key"].startswith(prefixes)]

    @cached_property
    def complete_syncs(self) -> defaultdict[str, list[Event]]:
        """By replica, the syncs with the cloud that completed while neither side lost data."""
        return group_events([sync for sync in self.cloud_syncs if not self.is_in_loss_window(sync)], "replica")
