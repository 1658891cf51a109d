"""Effect handlers, process exit and fork."""

import asyncio
import contextvars
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest

import homestate
from homestate import Action, Device, Effect, EffectResult, Executor, JsonText, Outcome, Spend

# Only ends a test that would otherwise hang.
TIMEOUT_S = 120
PERMIT_LIFETIME_S = 10
ACTION = Action("1", "buy", executor=Executor.DEVICE)


def run_script(laptop: Device, script: str) -> str:
    """Runs `script` in another interpreter, with the store open as `device`."""
    laptop.close()
    prelude = (
        "import os, sys, threading, homestate\n"
        "device = homestate.Device('laptop')\n"
        "action = homestate.Action('1', 'buy', executor=homestate.Executor.DEVICE)\n"
    )
    return subprocess.check_output([sys.executable, "-c", prelude + script], text=True, timeout=TIMEOUT_S)


def test_coroutine_handler_runs_and_reports_the_charge(laptop: Device) -> None:
    async def run_effect(effect: Effect) -> EffectResult:
        await asyncio.sleep(0)
        return EffectResult({"booked": effect.request_id}, charged=900)

    laptop.set_budget("weekly", limit=1000, currency="EUR", period="week")
    laptop.set_effect_handler(run_effect)
    status = laptop.submit_action(Action("1", "buy", spend=Spend("weekly", 500), executor=Executor.DEVICE))
    assert (status.outcome, status.result_json) == (Outcome.SUCCEEDED, '{"booked": "1"}')
    laptop.sync()
    assert laptop.get_action_status("1").overcharged and laptop.get_budget("weekly").spent == 900


@pytest.mark.parametrize("is_async", [False, True])
def test_handler_does_not_start_after_its_permit(
    laptop: Device, monkeypatch: pytest.MonkeyPatch, is_async: bool
) -> None:
    effects: list[Effect] = []

    async def run_effect(effect: Effect) -> None:
        effects.append(effect)

    # The last step before the handler stalls, as in a wait for the GIL.
    module, name = (asyncio, "run") if is_async else (homestate._effects, "_convert_effect")
    function = getattr(module, name)
    monkeypatch.setattr(module, name, lambda argument: time.sleep(PERMIT_LIFETIME_S + 1) or function(argument))
    laptop.set_effect_handler(run_effect if is_async else effects.append)
    status = laptop.submit_action(
        Action("1", "buy", executor=Executor.DEVICE, consistency=homestate.Consistency.GATED), timeout_s=TIMEOUT_S
    )
    assert (status.outcome, effects) == (Outcome.NOT_RUN, [])


@pytest.mark.parametrize("is_handler_slow", [False, True])
def test_returned_coroutine_starts_after_the_permit_only_if_its_handler_ran_that_long(
    laptop: Device, monkeypatch: pytest.MonkeyPatch, is_handler_slow: bool
) -> None:
    request_ids: list[str] = []

    async def finish_effect(effect: Effect) -> None:
        request_ids.append(effect.request_id)

    def delay_calls(function: Callable[[Any], Any]) -> Callable[[Any], Any]:
        return lambda argument: time.sleep(PERMIT_LIFETIME_S + 1) or function(argument)

    if not is_handler_slow:
        monkeypatch.setattr(asyncio, "run", delay_calls(asyncio.run))
    laptop.set_effect_handler(delay_calls(finish_effect) if is_handler_slow else lambda effect: finish_effect(effect))
    status = laptop.submit_action(
        Action("1", "buy", executor=Executor.DEVICE, consistency=homestate.Consistency.GATED), timeout_s=TIMEOUT_S
    )
    assert (status.outcome, request_ids) == ((Outcome.SUCCEEDED, ["1"]) if is_handler_slow else (Outcome.UNKNOWN, []))


def test_generator_handler_is_never_succeeded(laptop: Device) -> None:
    def run_effect(effect: Effect) -> Iterator[Effect]:
        yield effect

    with pytest.raises(TypeError, match="yield"):
        laptop.set_effect_handler(run_effect)
    laptop.set_effect_handler(lambda effect: run_effect(effect))
    assert laptop.submit_action(ACTION).outcome is Outcome.UNKNOWN


def test_close_in_a_handler_returns_and_keeps_the_outcome(laptop: Device) -> None:
    run_script(laptop, "device.set_effect_handler(lambda effect: device.close())\ndevice.submit_action(action)")
    with Device("laptop") as reopened:
        assert reopened.get_action_status("1").outcome is Outcome.SUCCEEDED


@pytest.mark.parametrize("call", ["to_thread(device.close)", "get_running_loop().run_in_executor(None, device.close)"])
def test_close_on_a_thread_of_a_coroutine_handler_returns(laptop: Device, call: str) -> None:
    script = f"""
import asyncio
async def run_effect(effect):
    await asyncio.{call}
device.set_effect_handler(run_effect)
device.submit_action(action)
"""
    run_script(laptop, script)
    with Device("laptop") as reopened:
        assert reopened.get_action_status("1").outcome is Outcome.SUCCEEDED


def test_close_waits_in_a_context_that_outlives_its_handler(laptop: Device) -> None:
    contexts = []

    async def run_effect(effect: Effect) -> None:
        contexts.append(contextvars.copy_context())

    laptop.set_effect_handler(run_effect)
    laptop.submit_action(ACTION)
    device = laptop
    for _ in range(20):
        contexts[0].run(device.close)
        device = Device("laptop")
    with device:
        assert device.get_action_status("1").outcome is Outcome.SUCCEEDED


def test_coroutine_handler_resolves_a_name_during_the_exit(laptop: Device) -> None:
    script = """
import asyncio, atexit
started, exiting = threading.Event(), threading.Event()
async def run_effect(effect):
    started.set()
    exiting.wait()
    await asyncio.get_running_loop().getaddrinfo("127.0.0.1", 443)
device.set_effect_handler(run_effect)
atexit.register(exiting.set)
device.submit_action(action, offline=True)
device.set_background_sync(True)
started.wait()
"""
    run_script(laptop, script)
    with Device("laptop") as reopened:
        assert reopened.get_action_status("1").outcome is Outcome.SUCCEEDED


def test_exit_waits_for_a_running_handler(laptop: Device) -> None:
    script = """
import atexit
started, exiting = threading.Event(), threading.Event()
device.set_effect_handler(lambda effect: (started.set(), exiting.wait()))
atexit.register(exiting.set)
device.submit_action(action, offline=True)
device.set_background_sync(True)
started.wait()
"""
    run_script(laptop, script)
    with Device("laptop") as reopened:
        assert reopened.get_action_status("1").outcome is Outcome.SUCCEEDED


def test_exit_of_a_multiprocessing_child_waits_for_its_threads_and_a_running_handler(laptop: Device) -> None:
    script = """
import multiprocessing, time
started = threading.Event()
def write_after_return(device):
    threading.main_thread().join()
    device.put("note", "saved")
def run_child():
    device = homestate.Device("laptop")
    writer = threading.Thread(target=write_after_return, args=[device])
    writer.start()
    device.set_effect_handler(lambda effect: (started.set(), writer.join(), time.sleep(1), device.get("note").text))
    device.submit_action(action, offline=True)
    device.set_background_sync(True)
    started.wait()
device.close()
multiprocessing.get_context("fork").Process(target=run_child).start()
"""
    run_script(laptop, script)
    with Device("laptop") as reopened:
        assert (reopened.get_action_status("1").outcome, reopened.get("note").text) == (Outcome.SUCCEEDED, "saved")


def test_forked_child_gets_an_error_and_can_open_another_store(laptop: Device, phone: Device) -> None:
    phone.close()
    script = """
device.set_effect_handler(print)
device.put('before', 'fork')
if os.fork() == 0:
    for call in (device.sync, lambda: device.put('child', 'value')):
        try:
            call()
        except homestate.InvalidInputError as error:
            print(error)
    device.close()
    del device, call
    with homestate.Device('phone') as phone:
        phone.sync()
    sys.exit()
assert os.wait()[1] == 0
device.put('after', 'fork')
device.sync()
"""
    assert run_script(laptop, script).count("forked child") == 2
    with Device("laptop") as reopened:
        assert [item.key for item in reopened.list()] == ["after", "before"] and reopened.verify().intact
        assert os.path.isdir(reopened.get_status().guard_directory or "")


def test_close_releases_the_store_while_a_forked_child_lives(laptop: Device) -> None:
    script = """
reader, writer = os.pipe()
if os.fork() == 0:
    os.close(writer)
    os.read(reader, 1)
    os._exit(0)
device.close()
homestate.Device('laptop').put('after', 'close')
print('reopened')
"""
    assert "reopened" in run_script(laptop, script)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("94.95886283158103", 94.95886283158103),
        ("18446744073709551617", 18446744073709551617),
        ("0.1234567890123456789012", Decimal("0.1234567890123456789012")),
        ("[7, 30]", [7, 30]),
        ("[" * 125 + "]" * 125, None),
    ],
)
def test_json_is_unchanged_from_payload_to_result(laptop: Device, text: str, expected: Any) -> None:
    effects: list[Effect] = []

    def echo_payload(effect: Effect) -> Any:
        effects.append(effect)
        return effect.payload

    laptop.set_effect_handler(echo_payload)
    assert (
        laptop.submit_action(Action("1", "echo", executor=Executor.DEVICE, payload=JsonText(text))).result_json == text
    )
    assert effects[0].payload_json == text
    assert expected is None or (effects[0].payload, type(effects[0].payload)) == (expected, type(expected))


@pytest.mark.parametrize(
    "call",
    [
        lambda device: device.put("key", "\ud83d"),
        lambda device: device.get("\ud83d"),
        lambda device: device.submit_action(Action("1", "echo", payload="\ud83d")),
    ],
)
def test_lone_surrogate_is_invalid_input(laptop: Device, call: Callable[[Device], object]) -> None:
    with pytest.raises(homestate.InvalidInputError):
        call(laptop)


@pytest.mark.parametrize("result", ["\ud83d", float("nan"), {(1, 2): 3}])
def test_invalid_result_is_named_and_keeps_the_outcome(laptop: Device, result: Any) -> None:
    laptop.set_effect_handler(lambda effect: result)
    status = laptop.submit_action(ACTION)
    assert status.outcome is Outcome.SUCCEEDED and "the handler's result is" in (status.result_json or "")


def test_handler_uses_the_device_while_close_waits_for_it(laptop: Device) -> None:
    started = threading.Event()

    def run_effect(effect: Effect) -> None:
        started.set()
        time.sleep(1)
        laptop.put("confirmation", effect.request_id)

    laptop.set_effect_handler(run_effect)
    laptop.submit_action(ACTION, offline=True)
    laptop.set_background_sync(True)
    assert started.wait(TIMEOUT_S)
    laptop.close()
    with Device("laptop") as reopened:
        assert reopened.get_action_status("1").outcome is Outcome.SUCCEEDED


def test_close_ends_a_watch_and_releases_the_store(laptop: Device) -> None:
    changes = laptop.watch(timeout_s=TIMEOUT_S)
    with ThreadPoolExecutor() as pool:
        watcher = pool.submit(lambda: list(changes))
        # The result is the same if `close` precedes the first wait.
        time.sleep(0.05)
        laptop.close()
        Device("laptop").close()
        with pytest.raises(homestate.InvalidInputError, match="closed"):
            watcher.result()


def test_a_failure_cannot_be_reported_while_a_commands_handler_runs(laptop: homestate.Device) -> None:
    laptop.close()
    Path("action.json").write_text('{"request_id": "pay", "kind": "pay", "executor": "device"}')
    handler = "(until [ -e release ]; do sleep 0.02; done) & exit 1"
    try:
        subprocess.run(["homestate", "action", "submit", "action.json", "--dir=laptop", "--exec", handler], check=True)
        with homestate.Device("laptop") as device:
            for outcome in (homestate.Outcome.FAILED, homestate.Outcome.NOT_RUN):
                with pytest.raises(homestate.ConflictError, match="its handler is running"):
                    device.report_outcome("pay", outcome)
            assert device.get_action_status("pay").outcome == homestate.Outcome.UNKNOWN
    finally:
        Path("release").touch()
