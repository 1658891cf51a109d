"""What each replica must show at a given time, for the keys that have one writer with increasing sequences."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator, Mapping

from ..scenario import CLOUD
from ..values import parse_sequence
from .history import History, has_one_epoch

SEQUENCE_PREFIXES = ("chain/", "rule/")
# A replica's name and its epoch.
Scope = tuple[str, int]
# From this time on, the scope has this key with at least this sequence.
Observation = tuple[float, Scope, str, int]


class LowerBounds:
    def __init__(self, observations: list[Observation]) -> None:
        self.series: defaultdict[Scope, dict[str, tuple[list[float], list[int]]]] = defaultdict(dict)
        for time, scope, key, sequence in sorted(observations):
            times, sequences = self.series[scope].setdefault(key, ([], []))
            if not sequences or sequence > sequences[-1]:
                times.append(time)
                sequences.append(sequence)

    def iterate_bounds(self, scope: Scope, before_time: float) -> Iterator[tuple[str, int]]:
        for key, (times, sequences) in self.series[scope].items():
            if index := bisect.bisect_left(times, before_time):
                yield key, sequences[index - 1]

    def find_missing(self, scope: Scope, prefix: str, view: Mapping[str, float], before_time: float) -> str | None:
        for key, sequence in self.iterate_bounds(scope, before_time):
            if key.startswith(prefix) and view.get(key, 0) < sequence:
                return f"{key} has the sequence {view.get(key, 0)}, expected at least {sequence}"
        return None


class Sequences:
    def __init__(self, history: History) -> None:
        self.history, self.writes = history, history.list_writes(*SEQUENCE_PREFIXES)
        self.rule_writes = history.list_writes("rule/")
        # A write with an unknown result may apply after its writer's later ones.
        self.late_values = {
            write["value"] for write in self.writes if write["is_uncertain"] and not write["is_acknowledged"]
        }

    def relax_view(self, view: dict[str, int]) -> dict[str, float]:
        """Makes each key that shows a late value satisfy every bound."""
        return {
            key: math.inf if f"{key.rsplit('/', 1)[1]}:{sequence}" in self.late_values else sequence
            for key, sequence in view.items()
        }

    def iterate_read_observations(self) -> Iterator[Observation]:
        for read in self.history.list_reads(*SEQUENCE_PREFIXES):
            is_lasting = has_one_epoch(read) and not self.history.is_near_damage(read)
            for key, versions in read["items"].items():
                for _, value, is_synced in versions:
                    write = self.history.writes_by_value.get(value)
                    if write and is_lasting:
                        yield read["end"], (read["replica"], read["epoch"]), key, parse_sequence(value)
                    if write and is_synced and write["cloud_epoch"] == read["end_cloud_epoch"]:
                        yield read["end"], (CLOUD, write["cloud_epoch"]), key, parse_sequence(value)

    def iterate_write_observations(self) -> Iterator[Observation]:
        for write in self.writes:
            if write["is_acknowledged"] and has_one_epoch(write) and not self.history.is_near_damage(write):
                syncs = self.history.complete_syncs[write["replica"]]
                sync = next((sync for sync in syncs if sync["start"] > write["end"]), None)
                for key in write["keys"]:
                    yield write["end"], (write["replica"], write["epoch"]), key, parse_sequence(write["value"])
                    if sync and sync["epoch"] == write["epoch"]:
                        yield sync["end"], (CLOUD, sync["cloud_epoch"]), key, parse_sequence(write["value"])

    def compute_bounds(self) -> LowerBounds:
        """A replica keeps what it has shown or saved, and a complete sync exchanges that with the cloud."""
        observations = [*self.iterate_read_observations(), *self.iterate_write_observations()]
        direct_bounds = LowerBounds(observations)
        for replica, syncs in self.history.complete_syncs.items():
            for sync in syncs:
                for key, sequence in direct_bounds.iterate_bounds((CLOUD, sync["cloud_epoch"]), sync["start"]):
                    observations.append((sync["end"], (replica, sync["epoch"]), key, sequence))
        return LowerBounds(observations)
