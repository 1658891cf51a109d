"""The phases of a run. The cluster, each household, the proxies and the webhook target have one process each."""

import re
import signal
import sys
import time
from collections.abc import Callable
from multiprocessing.process import BaseProcess

from ..record import CLUSTER_RECORD, get_time
from .clients.client import Client
from .clients.erasure import erase_next_prefix
from .clients.event_feed import LAST_REQUEST_ID, EventFeedConsumer
from .clients.workload import Workload
from .cluster import Cluster
from .effect_handler import import_handler_log
from .faults.schedule import inject_cluster_faults, inject_device_faults
from .final_state import record_final_state
from .household import Household, require_call
from .options import STALL_TIMEOUT_S, Options
from .proxy import run_proxies
from .runner import Runner, wait_until
from .shared_state import FORK_CONTEXT, LinkMode, SharedState
from .webhook_target import run_webhook_target


def sync_originals(household: Household, timeout_s: int) -> None:
    for device in household.list_active_devices():
        for directory in device.original_directories:
            device.sync_original(directory, timeout_s)


def answer_restore_holds(household: Household) -> None:
    """A restore hold also awaits the originals of copied stores."""
    while not household.is_settled:
        time.sleep(1)
        if household.runner.shared.is_restoring.value:
            sync_originals(household, 3)


def settle_household(workload: Workload) -> None:
    household, runner = workload.household, workload.household.runner
    for device in household.devices:
        device.set_link_mode(LinkMode.NORMAL)
        device.kill_deadline = 0
    workload.drain_clients()
    household.sync_devices("after the load")
    erase_next_prefix(Client(household, household.service, "last"), waits=True)

    def has_no_pending_work() -> bool:
        sync_originals(household, 15)
        household.sync_devices("after the load")
        return runner.inspect_household(household.id).get("pending_effect_count") == 0

    wait_until(has_no_pending_work)
    require_call(household.service, "action/submit", {"action": {"request_id": LAST_REQUEST_ID, "kind": "last"}})
    household.sync_devices("at the end")
    workload.stop_background_clients()


def run_household(household: Household) -> None:
    runner, workload = household.runner, Workload(household)
    household.set_up_devices()
    runner.shared.ready_flags[household.index] = 1
    wait_until(lambda: runner.shared.is_started.value, 2 * STALL_TIMEOUT_S)
    workload.start_clients()
    runner.start_thread(answer_restore_holds, household)
    inject_device_faults(workload)
    settle_household(workload)
    record_final_state(household)


def run_household_process(options: Options, shared: SharedState, index: int, household_id: str) -> None:
    runner = Runner(options, shared, f"household{index}")
    runner.record_event("household", household=household_id, index=index, profile=options.profiles[index])
    household = Household(runner, index, household_id)
    try:
        runner.run_guarded(run_household, household)
    finally:
        shared.complete_flags[index] = 1
        runner.stop_servers()
        import_handler_log(runner, household.handler_log_directory)


def start_process(processes: list[BaseProcess], function: Callable[..., None], *arguments: object) -> BaseProcess:
    processes.append(FORK_CONTEXT.Process(target=function, args=arguments))
    processes[-1].start()
    return processes[-1]


def run_cluster(runner: Runner, processes: list[BaseProcess]) -> None:
    options, shared, cluster = runner.options, runner.shared, Cluster(runner)
    start_process(processes, run_proxies, shared)
    start_process(processes, run_webhook_target, options)
    cluster.start_cluster()
    cluster.household_ids = [cluster.create_household(index) for index in range(len(options.profiles))]
    households = [
        start_process(processes, run_household_process, options, shared, index, household_id)
        for index, household_id in enumerate(cluster.household_ids)
    ]
    consumer = EventFeedConsumer(runner)
    runner.start_thread(consumer.follow_events)
    wait_until(lambda: all(shared.ready_flags) and consumer.cursor or any(shared.complete_flags), 2 * STALL_TIMEOUT_S)
    if not all(shared.ready_flags):
        raise RuntimeError(f"not every household is set up: {list(shared.ready_flags)}")
    shared.is_started.value = 1
    inject_cluster_faults(cluster)
    if not wait_until(lambda: all(shared.complete_flags), 3 * STALL_TIMEOUT_S):
        runner.record_failure(f"not every household has completed its load: {list(shared.complete_flags)}")
    shared.is_stopping.value = 1
    for index, process in enumerate(households):
        cluster.create_household(index)
        process.join(6 * STALL_TIMEOUT_S)
    if not wait_until(lambda: consumer.finished_households == set(cluster.household_ids)):
        runner.record_failure(f"the event feed has the last action of only {consumer.finished_households}")


def record_logs(runner: Runner) -> None:
    """Records the panics in every log, and users' keys in the nodes' logs."""
    for log in runner.options.output_directory.glob("*.log"):
        text = log.read_text(errors="replace")
        if "panicked" in text:
            runner.record_failure(f"{log.name} has a panic: {text[text.index('panicked') :][:300]}")
        if log.name.startswith("node") and (key := re.search(r"(register|chain|once|bulk|erase)/\w+", text)):
            runner.record_event("logged_key", log=log.name, key=key[0])


def record_run(options: Options) -> None:
    runner = Runner(options, SharedState(len(options.profiles)), CLUSTER_RECORD)
    runner.record_event("clock", offset_s=time.time() - get_time())
    processes: list[BaseProcess] = []
    # The forked processes inherit the handler, so each stops its own servers.
    previous_handler = signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        runner.run_guarded(run_cluster, runner, processes)
    finally:
        for process in processes:
            process.terminate()
            process.join(60)
        runner.stop_servers()
        signal.signal(signal.SIGTERM, previous_handler)
    record_logs(runner)
