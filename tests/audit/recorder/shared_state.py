"""The memory that the recorder's processes share."""

import multiprocessing
import random
from enum import IntEnum

from .options import SLOTS_PER_HOUSEHOLD

FORK_CONTEXT = multiprocessing.get_context("fork")


class LinkMode(IntEnum):
    NORMAL = 0
    CUT = 1
    SLOW = 2
    SHORT_SESSIONS = 3
    NO_DOWNLOAD = 4


class SharedState:
    def __init__(self, household_count: int) -> None:
        self.cloud_epoch = FORK_CONTEXT.RawValue("i", 0)
        self.is_started = FORK_CONTEXT.RawValue("i", 0)
        self.is_restoring = FORK_CONTEXT.RawValue("i", 0)
        # While it is set, the cloud service and the signed-in members send nothing.
        self.is_service_paused = FORK_CONTEXT.RawValue("i", 0)
        # The number of recoveries without the archive.
        self.lineage_index = FORK_CONTEXT.RawValue("i", 0)
        self.is_stopping = FORK_CONTEXT.RawValue("i", 0)
        self.running_store_fault_count = FORK_CONTEXT.Value("i", 0)
        # By household index: whether it is set up, and whether it has reached its operation and fault counts.
        self.ready_flags = FORK_CONTEXT.RawArray("i", household_count)
        self.complete_flags = FORK_CONTEXT.RawArray("i", household_count)
        # By node id. 0 means that the node does not exist.
        self.http_ports = FORK_CONTEXT.RawArray("i", 64)
        self.link_modes = FORK_CONTEXT.RawArray("i", SLOTS_PER_HOUSEHOLD * household_count)

    def choose_node_port(self) -> int:
        return int(random.choice([port for port in self.http_ports if port]))
