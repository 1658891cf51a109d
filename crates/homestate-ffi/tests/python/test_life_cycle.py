"""Suspension and imports."""

import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from homestate import Action, Device, Effect, Executor, InvalidInputError, LockedError, Outcome, UnavailableError


def test_a_suspended_device_releases_its_store_and_its_connection(laptop: Device, phone: Device) -> None:
    laptop.set_background_sync(True)
    laptop.sync()
    changes = laptop.watch("rule/", timeout_s=300)
    laptop.suspend()
    with pytest.raises(UnavailableError, match="suspended"):
        laptop.get("seat")
    with Device("laptop") as extension:
        extension.put("seat", "aisle")
        with pytest.raises(LockedError):
            laptop.resume()
    phone.put("rule/red-eye", "never")
    phone.sync()
    laptop.resume()
    assert laptop.get("seat").text == "aisle"
    assert next(changes).text == "never"


def test_a_watch_continues_after_a_suspension(laptop: Device) -> None:
    changes, timed_changes = laptop.watch(timeout_s=300), laptop.watch(timeout_s=0)
    laptop.put("meal", "vegan")
    laptop.put("seat", "aisle")
    assert next(changes).key == "meal"
    laptop.suspend()
    assert list(timed_changes) == []
    # The delay only makes it likely that the next item is requested during the suspension.
    resumption = threading.Timer(0.5, laptop.resume)
    resumption.start()
    assert next(changes).text == "aisle"
    resumption.join()


def test_a_suspension_waits_for_an_effect_and_keeps_the_handler(laptop: Device) -> None:
    has_started, may_return, errors = threading.Event(), threading.Event(), []

    def run_effect(effect: Effect) -> None:
        with pytest.raises(InvalidInputError) as error:
            laptop.suspend()
        errors.append(error)
        has_started.set()
        may_return.wait()

    laptop.set_effect_handler(run_effect)
    laptop.submit_action(Action("first", "book", executor=Executor.DEVICE), offline=True)
    laptop.set_background_sync(True)
    assert has_started.wait(300)
    suspension = threading.Thread(target=laptop.suspend)
    suspension.start()
    may_return.set()
    suspension.join()
    with Device("laptop") as extension:
        assert extension.get_action_status("first").outcome == Outcome.SUCCEEDED
    laptop.resume()
    second = Action("second", "book", executor=Executor.DEVICE)
    assert (laptop.submit_action(second, timeout_s=300).outcome, len(errors)) == (Outcome.SUCCEEDED, 2)


def test_an_import_saves_every_line_or_none(laptop: Device) -> None:
    lines = '{"key": "seat", "value": "aisle"}\n{"key": "meal", "value": "vegan"}\n'
    Path("invalid.jsonl").write_text(lines + "{invalid")
    Path("valid.jsonl").write_text(lines)
    for name in ("invalid.jsonl", "missing.jsonl", "."):
        with pytest.raises(InvalidInputError):
            laptop.import_file(name)
    assert len(laptop.list()) == 0
    assert laptop.import_file(Path("valid.jsonl")) == 2
    assert laptop.get("meal").text == "vegan"


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be"])
def test_an_import_reads_a_byte_order_mark_and_crlf(laptop: Device, encoding: str) -> None:
    first, last = '\ufeff{"key": "seat", "value": "aisle"}\r\n', '{"key": "meal", "value": "cr\u00eape"}\r\n'
    Path("invalid.jsonl").write_bytes((first + "{invalid}\r\n" + last).encode(encoding))
    Path("valid.jsonl").write_bytes((first + last).encode(encoding))
    with pytest.raises(InvalidInputError, match="line 2"):
        laptop.import_file("invalid.jsonl")
    assert len(laptop.list()) == 0
    assert laptop.import_file("valid.jsonl") == 2
    assert laptop.get("meal").text == "cr\u00eape"


@pytest.mark.parametrize("is_closed", [False, True])
def test_an_interrupted_online_call_is_unavailable(laptop: Device, is_closed: bool) -> None:
    """The proxy never answers, so the call is in flight."""
    laptop.close()
    with socket.create_server(("127.0.0.1", 0)) as proxy, pytest.MonkeyPatch.context() as environment:
        environment.setenv("HOMESTATE_PROXY", f"http://127.0.0.1:{proxy.getsockname()[1]}")
        with Device("laptop") as device, ThreadPoolExecutor() as executor:
            call = executor.submit(device.list_approvals)
            with proxy.accept()[0]:
                device.close() if is_closed else device.suspend()
                assert isinstance(call.exception(), UnavailableError)
