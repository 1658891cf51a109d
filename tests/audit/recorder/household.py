"""A household's replicas, and the state that its clients share."""

import itertools
import math
from collections import defaultdict, deque
from typing import Any

from ..record import Json
from ..scenario import ALLOWANCE, CLOUD, PRIVATE_SCOPE, SHARED_SCOPE
from .effect_handler import build_handler_command
from .identity_provider import sign_token
from .options import PROFILES, SLOTS_PER_HOUSEHOLD
from .replicas import CloudReplica, Device, Replica
from .runner import Runner, wait_until


def require_call(replica: Replica, operation: str, body: Json) -> Json:
    """Repeats a request until it succeeds."""
    responses = []

    def try_call() -> bool:
        responses.append(replica.call_api(operation, body, 70))
        return responses[-1][0] == 200

    if not wait_until(try_call):
        raise RuntimeError(f"{operation} failed on {replica.name}: {responses[-1]}")
    return responses[-1][1]


class Household:
    def __init__(self, runner: Runner, index: int, household_id: str) -> None:
        self.runner, self.index, self.id = runner, index, household_id
        self.profile = PROFILES[runner.options.profiles[index]]
        self.handler_log_directory = runner.options.output_directory / f"effects{index}"
        self.handler_log_directory.mkdir()
        self.service = CloudReplica(runner, household_id, CLOUD)
        self.signed_in_member = CloudReplica(runner, household_id, "web", sign_token(household_id, "web"))
        self.devices: list[Device] = []
        self.unused_slots = itertools.count(index * SLOTS_PER_HOUSEHOLD)
        # Earlier reads by kind, whose tokens other replicas use.
        self.read_pools: defaultdict[str, list[Any]] = defaultdict(list)
        self.bulk_prefixes: list[str] = []
        self.settling_request_ids: deque[str] = deque(maxlen=20)
        self.erasure_count = 0
        # After this time, clients give up their unfinished requests.
        self.drain_deadline = math.inf
        self.is_settled = False

    @property
    def owner(self) -> Device:
        return self.devices[0]

    def list_active_devices(self) -> list[Device]:
        return [device for device in self.devices if not device.is_retired]

    def add_device(self, kind: str, role: str, peer_count: int = 0, is_leaf: bool = False) -> Device | None:
        """Returns None if the device could not join."""
        handler = build_handler_command(self.handler_log_directory)
        peers = [peer for peer in self.devices[:peer_count] if peer.kind == "daemon"]
        device = Device(self.runner, next(self.unused_slots), kind, role, handler, peers)
        device.join_household(self.id, is_leaf)
        if not device.id:
            return None
        self.devices.append(device)
        return device

    def set_up_devices(self) -> None:
        """The first two devices are the private scope's audience, the second has the allowance, the fifth is a leaf."""
        self.add_device("daemon", "owner")
        require_call(self.owner, "scope/create", {"name": SHARED_SCOPE, "members": [CLOUD]})
        peer_count = (self.runner.options.seed + self.index) % 3
        layouts = [("daemon", 1, False), ("command", 0, False), ("daemon", peer_count, False), ("daemon", 1, True)]
        for kind, peer_count, is_leaf in layouts[: self.profile.device_count - 1]:
            if not self.add_device(kind, "member", peer_count, is_leaf):
                raise RuntimeError(f"a device could not join household {self.id}")
        audience = self.devices[:2]
        require_call(self.owner, "scope/create", {"name": PRIVATE_SCOPE, "members": [d.member for d in audience]})
        for device in audience:
            device.scopes.append(PRIVATE_SCOPE)
        for device in self.devices[1:2]:
            require_call(self.owner, "budget/set", ALLOWANCE | {"member": device.member})
            device.has_allowance = True
        self.sync_devices("at the start")

    def sync_devices(self, cause: str) -> None:
        for device in 2 * self.list_active_devices():
            device.require_sync(cause)

    def get_erasure_prefix(self, number: int) -> str:
        return f"erase/{self.index}-{number}/"
