"""Faults of devices that lose no data. Each takes the household's workload, a device and a generator."""

import signal
import threading
import time
from random import Random

from ...record import get_time
from ..clients.workload import Workload
from ..household import require_call
from ..replicas import Device
from ..shared_state import LinkMode


def choose_duration_s(generator: Random) -> float:
    return generator.uniform(0.5, 4) * generator.choice([1, 1, 1, 3])


def degrade_link(device: Device, mode: LinkMode, duration_s: float) -> None:
    """Returns at once, so the next faults overlap this one."""
    if device.get_link_mode() == LinkMode.NORMAL:
        device.set_link_mode(mode)
        timer = threading.Timer(duration_s, device.set_link_mode, [LinkMode.NORMAL])
        timer.daemon = True
        timer.start()


def cut_link(workload: Workload, device: Device, generator: Random) -> None:
    degrade_link(device, LinkMode.CUT, choose_duration_s(generator))


def slow_link(workload: Workload, device: Device, generator: Random) -> None:
    degrade_link(device, LinkMode.SLOW, choose_duration_s(generator))


def shorten_sessions(workload: Workload, device: Device, generator: Random) -> None:
    degrade_link(device, LinkMode.SHORT_SESSIONS, choose_duration_s(generator))


def drop_downloads(workload: Workload, device: Device, generator: Random) -> None:
    degrade_link(device, LinkMode.NO_DOWNLOAD, choose_duration_s(generator))


def degrade_link_for_long(workload: Workload, device: Device, generator: Random) -> None:
    mode = generator.choice([LinkMode.CUT, LinkMode.CUT, LinkMode.SHORT_SESSIONS, LinkMode.SLOW])
    degrade_link(device, mode, generator.uniform(15, 40))


def cut_household(workload: Workload, device: Device, generator: Random) -> None:
    duration_s = choose_duration_s(generator)
    for target in workload.household.list_active_devices():
        degrade_link(target, LinkMode.CUT, duration_s)


def restart_daemon(device: Device, signal_number: int, duration_s: float) -> None:
    """A device without a daemon has its commands killed instead."""
    if device.daemon:
        device.stop_store(signal_number)
        time.sleep(duration_s / 8)
        device.start_store()
    else:
        device.kill_deadline = get_time() + duration_s


def kill_device(workload: Workload, device: Device, generator: Random) -> None:
    restart_daemon(device, signal.SIGKILL, choose_duration_s(generator))


def terminate_device(workload: Workload, device: Device, generator: Random) -> None:
    restart_daemon(device, signal.SIGTERM, choose_duration_s(generator))


def pause_device(workload: Workload, device: Device, generator: Random) -> None:
    if daemon := device.daemon or workload.household.owner.daemon:
        daemon.pause_process(choose_duration_s(generator))


def compact_stores(workload: Workload, device: Device, generator: Random) -> None:
    for target in workload.household.list_active_devices():
        target.call_api("compact", {}, 20)


def isolate_device(workload: Workload, device: Device, generator: Random) -> None:
    """Runs the device without the cloud and without peers, and records the shares with which it starts."""
    device.stop_store()
    device.is_isolated = True
    time.sleep(0.3)
    device.start_store(is_isolated=True)
    status, result = device.call_api("budget/list", {})
    if status == 200:
        isolation_id = f"{device.name}@{get_time()}"
        shares = {budget["name"]: budget["local_share"] for budget in result["budgets"]}
        device.runner.record_event("isolation", isolation_id=isolation_id, replica=device.name, shares=shares)
        device.isolation_id = isolation_id
    time.sleep(choose_duration_s(generator))
    device.isolation_id = None
    device.stop_store()
    device.start_store()


def join_device(workload: Workload, device: Device, generator: Random) -> None:
    household = workload.household
    if household.profile.device_count == 5 and len(household.list_active_devices()) < 6:
        kind, is_leaf = generator.choice(["daemon", "command"]), generator.random() < 0.3
        if new_device := household.add_device(kind, "member", generator.randrange(2), is_leaf):
            # A leaf shows nothing before its first sync.
            if is_leaf:
                new_device.require_sync("after its join")
            workload.start_replica_clients(new_device)


def resubscribe_leaves(workload: Workload, device: Device, generator: Random) -> None:
    """Drops a prefix that no action without writes has read, and downloads it again."""
    for leaf in [device for device in workload.household.list_active_devices() if device.is_leaf]:
        body = {"prefix": generator.choice(["chain/", "erase/", "register/hot/", "register/memo/"])}
        leaf.call_api("scope/unsubscribe", body)
        time.sleep(generator.uniform(0, 2))
        require_call(leaf, "scope/subscribe", body)
        leaf.require_sync("after it has subscribed")
