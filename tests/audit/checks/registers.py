"""Which writes supersede which, for the keys whose writes name the versions that they have `observed`."""

import math
from collections import defaultdict

from ..record import Event
from .history import History

REGISTER_PREFIXES = ("register/", "once/")


class Registers:
    def __init__(self, history: History) -> None:
        self.history, self.writes = history, history.list_writes(*REGISTER_PREFIXES)
        # By value id, or by the version of a delete.
        self.superseders: defaultdict[str, list[Event]] = defaultdict(list)
        # By key: the writes that read it as absent, or whose daemon has forgotten their read.
        self.unobserving_writes: defaultdict[str, list[Event]] = defaultdict(list)
        for write in self.writes:
            if write["is_possible"]:
                for version, value in write["observed"]:
                    self.superseders[value or version].append(write)
                if write.get("is_blind") or not write["observed"]:
                    self.unobserving_writes[write["keys"][0]].append(write)

    def may_be_superseded(self, key: str, value: str, before_time: float = math.inf) -> bool:
        start = self.history.writes_by_value[value]["start"]
        blind_writes = [
            write for write in self.unobserving_writes[key] if write.get("is_blind") and write["end"] > start
        ]
        return any(write["start"] < before_time for write in (*self.superseders[value], *blind_writes))

    def is_certain_superseder(self, write: Event) -> bool:
        """The cloud puts a value again, flagged, if a removed device has superseded it."""
        return not write.get("is_blind") and not self.history.is_in_loss_window(write, "remove_device")
