"""The parameters of a run."""

from dataclasses import dataclass
from pathlib import Path

# Bounds every wait for progress. It is far above any expected duration, so that only a stall reaches it.
STALL_TIMEOUT_S = 180

FIRST_NODE_PORT, WEBHOOK_PORT, FIRST_PROXY_PORT, FIRST_DAEMON_PORT = 14000, 14009, 15000, 16000
SLOTS_PER_HOUSEHOLD = 20

# The zone of each node. With "regions", every second household is confined to PLACEMENT_REGIONS.
TOPOLOGIES = {
    "three": ("a", "b", "c"),
    "five": ("a", "b", "c", "a", "b"),
    "six": ("a", "b", "c", "a", "b", "c"),
    "regions": ("de/a", "fr/a", "uk/a", "de/b", "us/a", "us/b"),
}
PLACEMENT, PLACEMENT_REGIONS = "europe", ("de", "fr", "uk")


@dataclass(frozen=True)
class Profile:
    """The load and the device faults of one household."""

    think_time_s: float
    clients_per_replica: int = 1
    device_count: int = 5
    bulk_weight: int = 2
    # The share of actions with a short `expires_in_s`, whose check compares times.
    expiry_share: float = 0.06
    # Faults that discard a device's data. A repeated name is injected more often.
    store_faults: tuple[str, ...] = ()
    # Whether a store may lose data during a cloud restore, which needs an override of the hold.
    overlaps_restores: bool = False


PROFILES = {
    "busy": Profile(0.02, clients_per_replica=2),
    "pair": Profile(0.05, device_count=2),
    "quiet": Profile(0.6),
    "bulk": Profile(0.1, bulk_weight=20),
    "untimed": Profile(0.1, expiry_share=0),
    "rollback": Profile(0.06, store_faults=3 * ("restore_store", "copy_store") + ("remove_device",)),
    "damage": Profile(0.06, store_faults=8 * ("damage_store",)),
    "overlap": Profile(0.1, device_count=1, store_faults=5 * ("damage_store", "restore_store"), overlaps_restores=True),
}


@dataclass(frozen=True)
class Options:
    binary: Path
    seed: int
    output_directory: Path
    topology: str
    profiles: tuple[str, ...]
    faults: frozenset[str]
    # How often each cluster fault is injected.
    round_count: int
    # The operations that each initial client performs at least.
    operation_count: int

    @property
    def cluster_directory(self) -> Path:
        return self.output_directory / "deployment"

    @property
    def webhook_secret_file(self) -> Path:
        return self.output_directory / "webhook.secret"
