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
    append_event(history, "override", time=math.inf)
    for replica in {CLOUD, *history.finals}:
        append_event(history, "loss_window", replica=replica, fault="restore", start=0, end=math.inf)
    history, waived_kinds = History(list(itertools.chain(*history.events.values()))), set()
    for request_id, submission, status in history.iterate_commits():
        if history.is_commit_waived(request_id):
            waived_kinds.add((submission["action"]["executor"], status["consistency"]))
    assert waived_kinds == {("device", "gated")}


@pytest.mark.parametrize(
    ("store_fault", "cloud_offset_s", "is_overridden", "is_allowed"),
    [
        ("damage_store", 0, True, True),
        ("damage_store", 0, False, False),
        ("damage_store", 2, True, False),
        ("restore_store", 0, True, False),
        (None, 0, True, False),
    ],
)
def test_partial_group_needs_a_lost_commit_and_damage_and_an_override(
    store_fault: str | None, cloud_offset_s: float, is_overridden: bool, is_allowed: bool
) -> None:
    history = History(load_events())
    request_id, submission, status = next(
        commit for commit in history.iterate_commits("group") if commit[1]["replica"] in history.finals.keys() - {CLOUD}
    )
    time = (status["decided_at_ms"] - history.get_wall_time_ms(0)) / 1000
    for final in history.finals.values():
        final["actions"].pop(request_id, None)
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
