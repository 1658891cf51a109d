"""Runs the application's effect handler, and turns its return or exception into an outcome."""

import asyncio
import inspect
import logging
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from contextvars import ContextVar, copy_context
from dataclasses import dataclass
from typing import Any

from ._errors import EffectFailed
from ._ffi import homestate_ffi as ffi
from ._json import decode_json, encode_result
from ._types import Spend

_logger = logging.getLogger("homestate")
# Has the key of the device of the handler that this context descends from, until that handler returns.
_handled_devices: ContextVar[Sequence[object]] = ContextVar("handled_devices", default=())
# The clock of `ffi.Effect.deadline_uptime_ms`.
_UPTIME_CLOCK = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)
_LOOP_POLL_S = 0.2


def is_in_handler(device_key: object) -> bool:
    return device_key in _handled_devices.get()


@dataclass(frozen=True)
class Effect:
    """What an effect handler is told about a committed action.

    In `payload`, a number that a `float` would round is a `Decimal`. `payload_json` is the submitter's text.
    """

    request_id: str
    kind: str
    spend: Spend | None
    idempotency_key: str | None
    payload: Any
    payload_json: str | None = None


@dataclass(frozen=True)
class EffectResult:
    """Returned by a handler that succeeded and knows the amount really `charged`, in minor units."""

    result: Any = None
    charged: int | None = None

    def __post_init__(self) -> None:
        if self.charged is not None and not (type(self.charged) is int and 0 <= self.charged < 1 << 64):
            raise ValueError(f"charged is {self.charged!r}; it must be a non-negative int of minor units")


def _convert_effect(effect: ffi.Effect) -> Effect:
    spend = None if effect.spend is None else Spend(effect.spend.budget, effect.spend.amount)
    payload = decode_json(effect.payload_json)
    return Effect(effect.request_id, effect.kind, spend, effect.idempotency_key, payload, effect.payload_json)


def _has_passed(deadline_ms: int | None) -> bool:
    return deadline_ms is not None and deadline_ms <= time.clock_gettime(_UPTIME_CLOCK) * 1000


async def _await_result(result: Any, deadline_ms: int | None) -> Any:
    """Starts no coroutine after `deadline_ms`, because the creation of the event loop has released the GIL."""
    loop = asyncio.get_running_loop()
    run_in_executor = loop.run_in_executor

    def run_in_executor_or_inline(executor: Any, function: Callable[..., Any], *arguments: Any) -> Any:
        """During the exit, thread pools accept no work. The loop serves only this handler, so it may block."""
        if executor is None or isinstance(executor, ThreadPoolExecutor):
            function, arguments = copy_context().run, (function, *arguments)
        try:
            return run_in_executor(executor, function, *arguments)
        except RuntimeError as error:
            if "interpreter shutdown" not in str(error) and "atexit after shutdown" not in str(error):
                raise

        async def call_function() -> Any:
            return function(*arguments)

        return loop.create_task(call_function())

    loop.run_in_executor = run_in_executor_or_inline  # type: ignore[method-assign, assignment]
    if inspect.iscoroutine(result) and _has_passed(deadline_ms):
        result.close()
        raise TimeoutError("the handler has run, but its permit expired before the coroutine that it returned started")
    while inspect.isawaitable(result):
        result = await result
    return result


def _build_result(outcome: ffi.Outcome, result: Any, charged: int | None = None) -> ffi.EffectResult:
    """The effect has ended, so a result that cannot be encoded does not change the outcome."""
    try:
        result_json = encode_result(result)
        result_json.encode()
    except Exception as error:
        result_json = encode_result({"error": f"the handler's result is not valid JSON: {error!a}"})
    return ffi.EffectResult(outcome=outcome, charged=charged, result_json=result_json)


class _NotCalledError(Exception):
    """The handler was not called."""


class EffectHandler(ffi.EffectHandler):
    def __init__(self, handler: Callable[[Effect], Any], device_key: object) -> None:
        if not callable(handler) or inspect.isgeneratorfunction(handler) or inspect.isasyncgenfunction(handler):
            raise TypeError(f"handler must be a function or a coroutine function without `yield`, not {handler!r}")
        self._handler = handler
        self._is_async = inspect.iscoroutinefunction(handler) or inspect.iscoroutinefunction(type(handler).__call__)
        self._device_key = device_key

    def _call_handler(self, effect: ffi.Effect) -> Any:
        """A wait for the GIL has no limit, so nothing after the check of the deadline releases the GIL."""
        argument = _convert_effect(effect)
        if _has_passed(effect.deadline_uptime_ms):
            raise _NotCalledError("its permit has expired")
        return self._handler(argument)

    async def _call_async_handler(self, effect: ffi.Effect) -> Any:
        """Checks the deadline after the creation of the event loop, which releases the GIL."""
        return await self._call_handler(effect)

    def _run_handler(self, effect: ffi.Effect) -> Any:
        result: Any = self._call_async_handler(effect) if self._is_async else self._call_handler(effect)
        if inspect.isawaitable(result):
            # A plain function that has itself run beyond the deadline is an effect in progress.
            needs_check = not (self._is_async or _has_passed(effect.deadline_uptime_ms))
            result = asyncio.run(_await_result(result, effect.deadline_uptime_ms if needs_check else None))
        return result

    def run_effect(self, effect: ffi.Effect) -> ffi.EffectResult:
        device_keys = [self._device_key]
        _handled_devices.set(device_keys)
        try:
            result = self._run_handler(effect)
            if inspect.isgenerator(result) or inspect.isasyncgen(result):
                raise TypeError("the handler returned a generator, whose body has not run")
        except _NotCalledError as error:
            _logger.warning("effect %r is not run, because %s", effect.request_id, error)
            return ffi.EffectResult(outcome=ffi.Outcome.NOT_RUN)
        except EffectFailed as error:
            return _build_result(ffi.Outcome.FAILED, str(error))
        except BaseException:
            _logger.exception("the outcome of effect %r is unknown", effect.request_id)
            return ffi.EffectResult(outcome=ffi.Outcome.UNKNOWN)
        finally:
            device_keys.clear()
        if isinstance(result, EffectResult):
            return _build_result(ffi.Outcome.SUCCEEDED, result.result, result.charged)
        return _build_result(ffi.Outcome.SUCCEEDED, result)


class LoopEffectHandler(EffectHandler):
    """Runs the handler on the application's event loop."""

    def __init__(self, handler: Callable[[Effect], Any], device_key: object, loop: asyncio.AbstractEventLoop) -> None:
        super().__init__(handler, device_key)
        self._loop = loop

    async def _call_on_loop(self, effect: ffi.Effect) -> Any:
        result = self._call_handler(effect)
        while inspect.isawaitable(result):
            result = await result
        return result

    def _run_handler(self, effect: ffi.Effect) -> Any:
        coroutine = self._call_on_loop(effect)
        try:
            future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        except RuntimeError:
            coroutine.close()
            raise _NotCalledError("its event loop is closed") from None
        while not wait([future], _LOOP_POLL_S).done:
            has_ended = self._loop.is_closed() or not (self._loop.is_running() or threading.main_thread().is_alive())
            # `wait` does not report a future that the loop has cancelled.
            if has_ended or future.cancelled():
                return future.result(timeout=0)
        return future.result()
