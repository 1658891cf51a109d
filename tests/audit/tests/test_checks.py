"""Each check passes a real record, and reports a violation that is planted in it.

After a change to the events, replace `record/` with the two `.jsonl` files of this run, compressed with `xz`:

    python -m tests.audit run BINARY --output-directory DIRECTORY --topology regions --profiles untimed \\
        --operation-count 220 --faults kill_node,pause_outbox,back_up_cluster,lose_node,isolate_device,cut_link
"""

import itertools
import math
from pathlib import Path

import pytest

from ..checks import CHECKS
from ..checks.history import History
from ..record import Event, read_household_events
from ..report import find_violations, print_report
from ..scenario import CLOUD
from . import core_mutations, feature_mutations
from .editing import append_event

RECORD_DIRECTORY = Path(__file__).parent / "record"
MUTATIONS = core_mutations.MUTATIONS | feature_mutations.MUTATIONS


def load_events() -> list[Event]:
    return read_household_events(RECORD_DIRECTORY, "household0")


def remove_log_copies(history: History) -> None:
    """Removes the evidence that the archive or a store has received a part of the cloud's log."""
    history.events["write"] = [write for write in history.events["write"] if write["replica"] != CLOUD]
    history.events["sync"] = []


def rebuild_history(history: History) -> History:
    return History(list(itertools.chain(*history.events.values())))


def append_request(history: History, event_type: str, replica: str, start: float, **fields: object) -> None:
    epochs = dict.fromkeys(("epoch", "end_epoch", "cloud_epoch", "end_cloud_epoch"), 0)
    results = {"is_complete": True, "is_peer": False, "is_acknowledged": True}
    append_event(history, event_type, replica=replica, start=start, end=start + 0.1, **epochs | results | fields)


def test_unchanged_record_passes() -> None:
    assert print_report(RECORD_DIRECTORY)


def test_every_check_has_a_mutation() -> None:
    assert MUTATIONS.keys() == CHECKS.keys()


def test_record_without_a_final_state_fails() -> None:
    assert "final_state" in find_violations([event for event in load_events() if event["type"] != "node_files"])


@pytest.mark.parametrize("name", CHECKS)
def test_check_reports_a_planted_violation(name: str) -> None:
    history = History(load_events())
    MUTATIONS[name](history)
    events = list(itertools.chain(*history.events.values()))
    assert list(CHECKS[name](History(events)))


def test_override_waives_only_commits_of_gated_device_effects() -> None:
    history = History(load_events())
    remove_log_copies(history)
    append_event(history, "override", time=math.inf)
    for replica in {CLOUD, *history.finals}:
        append_event(history, "loss_window", replica=replica, fault="restore", start=0, end=math.inf)
    history, waived_kinds = History(list(itertools.chain(*history.events.values()))), set()
    for request_id, submission, status in history.iterate_commits():
        if history.is_commit_waived(request_id):
            waived_kinds.add((submission["action"]["executor"], status["consistency"]))
    assert waived_kinds == {("device", "gated")}


@pytest.mark.parametrize(
    ("store_fault", "cloud_offset_s", "is_overridden", "has_other_copy", "is_allowed"),
    [
        ("damage_store", 0, True, False, True),
        ("damage_store", 0, True, True, False),
        ("damage_store", 0, False, False, False),
        ("damage_store", 2, True, False, False),
        ("restore_store", 0, True, False, False),
        (None, 0, True, False, False),
    ],
)
def test_partial_group_needs_a_lost_commit_and_damage_and_an_override(
    store_fault: str | None, cloud_offset_s: float, is_overridden: bool, has_other_copy: bool, is_allowed: bool
) -> None:
    history = History(load_events())
    request_id, submission, status = next(
        commit for commit in history.iterate_commits("group") if commit[1]["replica"] in history.finals.keys() - {CLOUD}
    )
    time = (status["decided_at_ms"] - history.get_wall_time_ms(0)) / 1000
    for final in history.finals.values():
        final["actions"].pop(request_id, None)
    remove_log_copies(history)
    if has_other_copy:
        full_replicas = {name for name, final in history.finals.items() if not final["is_leaf"]}
        append_request(history, "sync", min(full_replicas - {CLOUD, submission["replica"]}), time + 2)
    append_event(history, "loss_window", replica=CLOUD, fault="restore", start=time - 1 + cloud_offset_s, end=time + 3)
    if store_fault:
        append_event(history, "loss_window", replica=submission["replica"], fault=store_fault, start=0, end=math.inf)
    if is_overridden:
        append_event(history, "override", time=math.inf)
    history = History(list(itertools.chain(*history.events.values())))
    assert bool(list(CHECKS["plans.groups_are_atomic"](history))) != is_allowed


@pytest.mark.parametrize(("is_overridden", "expected_start"), [(True, 3), (False, 10)])
def test_overridden_loss_window_starts_at_the_last_retained_sync(is_overridden: bool, expected_start: float) -> None:
    history = History([])
    for start, is_complete in ((1, True), (3, True), (5, False), (7, True), (9.5, True), (12, True)):
        append_event(
            history, "sync", replica="phone", start=start, end=start + 1, is_complete=is_complete, is_peer=False
        )
    append_event(history, "loss_window", replica=CLOUD, fault="restore", start=6.5, end=8.5)
    append_event(history, "loss_window", replica=CLOUD, fault="restore", start=10, end=15)
    append_event(history, "restore", start=6, end=30)
    if is_overridden:
        append_event(history, "override", time=25)
    window = {"replica": "phone", "fault": "damage_store", "start": 12, "end": 20}
    assert history.extend_loss_window(window)["start"] == expected_start


@pytest.mark.parametrize(
    ("upload_time", "copy", "is_allowed"),
    [
        (None, ("sync", "laptop", 14), True),
        (13, None, True),
        (13, ("sync", "laptop", 12.5), True),
        (13, ("sync", "laptop", 16), True),
        (13, ("sync", "watch", 14), True),
        (13, ("sync", "tablet", 14), True),
        (13, ("sync", "laptop", 14), False),
        (13, ("write", CLOUD, 14), False),
        (16, None, False),
    ],
)
def test_loss_window_excuses_no_write_that_the_cloud_the_archive_or_an_intact_store_has(
    upload_time: float | None, copy: tuple[str, str, float] | None, is_allowed: bool
) -> None:
    history = History([])
    for replica in ("laptop", "tablet", "watch"):
        append_event(history, "final", replica=replica, is_leaf=replica == "watch")
    for replica, fault, end in ((CLOUD, "restore", 15), ("phone", "damage_store", 20), ("tablet", "damage_store", 20)):
        append_event(history, "loss_window", replica=replica, fault=fault, start=10, end=end)
    append_request(history, "write", "phone", 12)
    if upload_time:
        append_request(history, "sync", "phone", upload_time)
    if copy:
        append_request(history, *copy)
    assert rebuild_history(history).may_lose_write(history.events["write"][0]) == is_allowed


@pytest.mark.parametrize(
    ("reason", "is_allowed"), [("stale_read", True), ("over_budget", False), ("denied", False), ("cancelled", False)]
)
def test_restore_justifies_only_a_refusal_that_a_loss_can_cause(reason: str, is_allowed: bool) -> None:
    history = History(load_events())
    cancelled_ids = {event["request_id"] for event in history.events["cancellation"]}
    request_id = next(name for name, _, _ in history.iterate_commits("counter") if name not in cancelled_ids)
    history.decisions[request_id][0]["status"] |= {"state": "refused", "reason": reason}
    append_event(history, "restore", start=0, end=math.inf)
    assert bool(list(CHECKS["justification.refusals_have_causes"](rebuild_history(history)))) != is_allowed
