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
