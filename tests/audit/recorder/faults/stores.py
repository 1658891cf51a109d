"""Faults that discard a device's data. Each records a loss window, outside which the checks allow no loss."""

import contextlib
import math
import shutil
import signal
import time
from collections.abc import Iterator
from pathlib import Path
from random import Random
from typing import Any

from ...record import get_time
from ..clients.workload import Workload
from ..files import damage_file
from ..household import Household
from ..replicas import Device
from ..runner import wait_until
from ..shared_state import LinkMode
from .devices import join_device

# The file, the mode of `damage_file`, and how often it is applied.
DAMAGES = [
    *[(name, mode, 1) for name in ("store.sqlite", "store.sqlite-wal") for mode in ("flip", "overwrite", "truncate")],
    ("store.sqlite", "overwrite", 20),
]


@contextlib.contextmanager
def begin_loss_window(household: Household, device: Device) -> Iterator[float | None]:
    """Yields a time before which the cloud has everything from `device`, or None if the fault must be skipped.

    The fault model requires every store to keep its data across a cloud restore, so the two exclude each other.
    """
    shared, weight = household.runner.shared, int(not household.profile.overlaps_restores)
    with shared.running_store_fault_count.get_lock():
        is_excluded = weight and shared.is_restoring.value
        shared.running_store_fault_count.value += weight
    try:
        yield None if is_excluded else device.complete_sync(10)
    finally:
        with shared.running_store_fault_count.get_lock():
            shared.running_store_fault_count.value -= weight


def record_loss_window(device: Device, fault: str, start: float, **fields: Any) -> None:
    device.runner.record_event("loss_window", replica=device.name, fault=fault, start=start, **fields)


def create_snapshot(device: Device) -> Path:
    snapshot = device.directory.with_name(f"{device.name}-snapshot{device.epoch}")
    device.stop_store(signal.SIGTERM)
    # The supervisor of a running effect outlives its parent, and then removes its lock file.
    shutil.copytree(device.directory, snapshot, ignore=shutil.ignore_patterns("handler-*.lock"))
    device.start_store()
    return snapshot


def diverge_store(device: Device, generator: Random, stops_store: bool = True) -> float:
    """Lets the store change, perhaps offline, and ends its epoch. Returns the time from which it may be replaced."""
    device.set_link_mode(generator.choice([LinkMode.NORMAL, LinkMode.CUT]))
    time.sleep(generator.uniform(0.5, 3))
    if stops_store:
        device.stop_store(generator.choice([signal.SIGKILL, signal.SIGTERM]))
    device.epoch += 1
    time.sleep(0.2)
    return get_time()


def resume_store(device: Device, generator: Random) -> None:
    if device.is_stopped:
        device.start_store()
    time.sleep(generator.choice([0, 1.5]))


def restore_store(workload: Workload, device: Device, generator: Random) -> None:
    with begin_loss_window(workload.household, device) as start:
        if start:
            snapshot = create_snapshot(device)
            stop_time = diverge_store(device, generator)
            discarded = device.directory.rename(snapshot.with_suffix(".discarded"))
            snapshot.rename(device.directory)
            shutil.rmtree(discarded, ignore_errors=True)
            resume_store(device, generator)
            device.require_sync("after its store was restored")
            record_loss_window(device, "restore_store", start, stop_time=stop_time, end=get_time())


def copy_store(workload: Workload, device: Device, generator: Random) -> None:
    """The clients continue on an older copy, and the original still syncs."""
    with begin_loss_window(workload.household, device) as start:
        if start:
            snapshot, original = create_snapshot(device), device.directory
            diverge_store(device, generator)
            device.directory = snapshot
            if generator.random() < 0.6:
                device.runner.start_thread(device.sync_original, original, 5)
            resume_store(device, generator)
            device.require_sync("after its store was copied")
            if not wait_until(lambda: device.sync_original(original, 15)):
                device.runner.record_failure(f"the original store of {device.name} does not sync")
            device.original_directories.append(original)
            record_loss_window(device, "copy_store", start, end=get_time())


def verify_store(device: Device) -> bool:
    status, result = device.call_api("verify", {}, 30)
    device.runner.record_event("loss_report", replica=device.name, lost=result.get("lost"), error=result.get("error"))
    return status == 200


def damage_store(workload: Workload, device: Device, generator: Random) -> None:
    with begin_loss_window(workload.household, device) as start:
        if start:
            diverge_store(device, generator, stops_store=generator.random() < 0.7)
            name, mode, count = damage = generator.choice(DAMAGES)
            for _ in range(count):
                damage_file(device.directory / name, generator, mode)
            resume_store(device, generator)
            wait_until(lambda: verify_store(device), 20)
            device.require_sync(f"after the damage {damage}")
            verify_store(device)
            device.epoch += 1
            is_correctable = damage == ("store.sqlite", "flip", 1)
            fields = {"damage": damage, "is_correctable": is_correctable}
            record_loss_window(device, "damage_store", start, end=get_time(), **fields)


def remove_device(workload: Workload, device: Device, generator: Random) -> None:
    household = workload.household
    if device is household.owner or len(household.devices) > 8:
        return
    with begin_loss_window(household, device) as start:
        if start:
            record_loss_window(device, "remove_device", start, end=math.inf)
            household.runner.require_admin_command("household", "remove-device", "--household", household.id, device.id)
            household.runner.record_event("removal", replica=device.name)
            time.sleep(1.5)
            device.is_retired = True
            device.stop_store()
            join_device(workload, device, generator)
