"""The device for asyncio. Each method is that of the blocking class, on a thread of the device."""

from __future__ import annotations

import asyncio
import contextlib
import contextvars
import functools
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

from ._device import Device, Path, Plan, Scope, Transaction
from ._effects import Effect, LoopEffectHandler
from ._ffi import homestate_ffi as ffi
from ._types import Item, ItemList, SearchHits

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_Blocking = TypeVar("_Blocking")

# A submission waits for its effect, whose handler may call the device, so the pool must not be the limit.
_MAX_THREAD_COUNT = 4096


_DeferredResult = tuple[_Result, ffi.DeferredReads | None]


def _call_with_deferred_reads(call: Callable[[], _Result]) -> _DeferredResult[_Result]:
    ffi.begin_deferred_reads()
    try:
        result = call()
    finally:
        reads = ffi.end_deferred_reads()
    return result, reads


def _start_call(executor: ThreadPoolExecutor, call: Callable[[], _Result]) -> asyncio.Future[_DeferredResult[_Result]]:
    """Await it with `asyncio.wait`, which does not pass a cancellation on to it, and then call `_take_result`."""
    deferring_call = functools.partial(_call_with_deferred_reads, call)
    future = asyncio.get_running_loop().run_in_executor(executor, contextvars.copy_context().run, deferring_call)
    # Keeps asyncio from logging the exception of a call whose caller was cancelled.
    future.add_done_callback(lambda _: future.cancelled() or future.exception())
    return future


def _take_result(future: asyncio.Future[_DeferredResult[_Result]]) -> _Result:
    """Only now do the call's reads count, so a write never supersedes what a cancelled call has read."""
    result, reads = future.result()
    if reads is not None:
        reads.record_reads()
    return result


class _IteratorAdapter(AsyncIterator[_Result]):
    """Skips None. The next step continues a cancelled one, which would end an asynchronous generator."""

    def __init__(self, iterator: Iterator[_Result | None], executor: ThreadPoolExecutor) -> None:
        self._iterator = iterator
        self._executor = executor
        self._lock = asyncio.Lock()
        self._step: asyncio.Future[_DeferredResult[list[_Result | None]]] | None = None

    async def __anext__(self) -> _Result:
        async with self._lock:
            while True:
                step = self._step = self._step or _start_call(self._executor, lambda: _take_one(self._iterator))
                await asyncio.wait([step])
                self._step = None
                if not (elements := _take_result(step)):
                    raise StopAsyncIteration
                if elements[0] is not None:
                    return elements[0]


class _Adapter(Generic[_Blocking]):
    def __init__(self, blocking: _Blocking, executor: ThreadPoolExecutor) -> None:
        self._blocking = blocking
        self._executor = executor

    async def _run(self, call: Callable[[], _Result]) -> _Result:
        future = _start_call(self._executor, call)
        await asyncio.wait([future])
        return _take_result(future)

    def _iterate(self, iterator: Iterator[_Result | None]) -> AsyncIterator[_Result]:
        return _IteratorAdapter(iterator, self._executor)

    @contextlib.asynccontextmanager
    async def _collect_writes(
        self, block: contextlib.AbstractContextManager[Transaction]
    ) -> AsyncIterator[Transaction]:
        with contextlib.ExitStack() as stack:
            yield stack.enter_context(block)
            await self._run(stack.pop_all().close)


def _take_one(iterator: Iterator[_Result]) -> list[_Result]:
    for element in iterator:
        return [element]
    return []


def _adapt_method(
    method: Callable[Concatenate[_Blocking, _Parameters], _Result],
) -> Callable[Concatenate[_Adapter[_Blocking], _Parameters], Coroutine[Any, Any, _Result]]:
    @functools.wraps(method)
    async def call_method(
        self: _Adapter[_Blocking], /, *args: _Parameters.args, **kwargs: _Parameters.kwargs
    ) -> _Result:
        return await self._run(lambda: method(self._blocking, *args, **kwargs))

    return call_method


def _adapt_iterator(
    method: Callable[Concatenate[_Blocking, _Parameters], Iterator[_Result]],
) -> Callable[Concatenate[_Adapter[_Blocking], _Parameters], AsyncIterator[_Result]]:
    @functools.wraps(method)
    def call_method(
        self: _Adapter[_Blocking], /, *args: _Parameters.args, **kwargs: _Parameters.kwargs
    ) -> AsyncIterator[_Result]:
        return self._iterate(method(self._blocking, *args, **kwargs))

    return call_method


class AsyncScope(_Adapter[Scope]):
    def begin_transaction(self) -> contextlib.AbstractAsyncContextManager[Transaction]:
        return self._collect_writes(self._blocking.begin_transaction())

    def watch(self, source: str | ItemList = "", *, timeout_s: float | None = None) -> AsyncIterator[Item]:
        return self._iterate(self._blocking._poll_source(source, timeout_s))

    delete = _adapt_method(Scope.delete)
    get = _adapt_method(Scope.get)
    list = _adapt_method(Scope.list)
    list_conflicts = _adapt_method(Scope.list_conflicts)
    put = _adapt_method(Scope.put)


class AsyncPlan(_Adapter[Plan]):
    """A read is declared only once its result is returned, so a cancelled one is not."""

    async def get(self, key: str, *, scope: str | None = None) -> Item:
        item = await self._run(lambda: self._blocking._open_scope(scope).get(key))
        self._blocking._reads.append(item)
        return item

    async def list(self, prefix: str, *, scope: str | None = None) -> ItemList:
        items = await self._run(lambda: self._blocking._open_scope(scope).list(prefix))
        self._blocking._reads.append(items)
        return items

    async def search(self, query: str, *, prefix: str = "", limit: int = 20, scope: str | None = None) -> SearchHits:
        hits = await self._run(lambda: self._blocking._device.search(query, prefix=prefix, limit=limit, scope=scope))
        self._blocking._reads.extend(hits)
        return hits

    submit_action = _adapt_method(Plan.submit_action)


def _create_executor() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(_MAX_THREAD_COUNT, "homestate")


class AsyncDevice(_Adapter[Device]):
    """As `Device`, with coroutines. A cancelled call runs to its end but is no read. Retry an action with its id."""

    @classmethod
    async def open(
        cls, directory: Path, *, guard_directory: Path | None = None, accept_loss: bool = False
    ) -> AsyncDevice:
        device = await asyncio.to_thread(Device, directory, guard_directory=guard_directory, accept_loss=accept_loss)
        return cls(device, _create_executor())

    @classmethod
    async def join(
        cls,
        directory: Path,
        name: str,
        invite: str,
        *,
        guard_directory: Path | None = None,
        scopes: Sequence[str] | None = None,
        prefixes: Sequence[str] | None = None,
    ) -> AsyncDevice:
        device = await asyncio.to_thread(
            Device.join, directory, name, invite, guard_directory=guard_directory, scopes=scopes, prefixes=prefixes
        )
        return cls(device, _create_executor())

    async def __aenter__(self) -> AsyncDevice:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def set_effect_handler(self, handler: Callable[[Effect], Any]) -> None:
        """As that of `Device`, but `handler` runs on the current event loop, so it must not block."""
        loop_handler = LoopEffectHandler(handler, id(self._blocking), asyncio.get_running_loop())
        await self._run(lambda: self._blocking._install_handler(loop_handler))

    async def open_scope(self, name: str) -> AsyncScope:
        return AsyncScope(await self._run(lambda: self._blocking.open_scope(name)), self._executor)

    def begin_plan(self) -> AsyncPlan:
        return AsyncPlan(self._blocking.begin_plan(), self._executor)

    def begin_transaction(self) -> contextlib.AbstractAsyncContextManager[Transaction]:
        return self._collect_writes(self._blocking.begin_transaction())

    def watch(self, source: str | ItemList = "", *, timeout_s: float | None = None) -> AsyncIterator[Item]:
        return self._iterate(self._blocking._poll_source(source, timeout_s))

    iterate_actions = _adapt_iterator(Device.iterate_actions)
    iterate_conflicts = _adapt_iterator(Device.iterate_conflicts)
    iterate_items = _adapt_iterator(Device.iterate_items)

    approve_action = _adapt_method(Device.approve_action)
    audit_action = _adapt_method(Device.audit_action)
    call = _adapt_method(Device.call)
    cancel_action = _adapt_method(Device.cancel_action)
    close = _adapt_method(Device.close)
    create_scope = _adapt_method(Device.create_scope)
    delete = _adapt_method(Device.delete)
    delete_scope = _adapt_method(Device.delete_scope)
    deny_action = _adapt_method(Device.deny_action)
    erase = _adapt_method(Device.erase)
    explain_action = _adapt_method(Device.explain_action)
    get = _adapt_method(Device.get)
    get_action_status = _adapt_method(Device.get_action_status)
    get_budget = _adapt_method(Device.get_budget)
    get_status = _adapt_method(Device.get_status)
    import_file = _adapt_method(Device.import_file)
    list = _adapt_method(Device.list)
    list_actions = _adapt_method(Device.list_actions)
    list_approvals = _adapt_method(Device.list_approvals)
    list_cloud_addresses = _adapt_method(Device.list_cloud_addresses)
    list_conflicts = _adapt_method(Device.list_conflicts)
    list_scopes = _adapt_method(Device.list_scopes)
    put = _adapt_method(Device.put)
    refund_action = _adapt_method(Device.refund_action)
    remove_device = _adapt_method(Device.remove_device)
    remove_member = _adapt_method(Device.remove_member)
    report_outcome = _adapt_method(Device.report_outcome)
    resume = _adapt_method(Device.resume)
    search = _adapt_method(Device.search)
    set_application_state = _adapt_method(Device.set_application_state)
    set_background_sync = _adapt_method(Device.set_background_sync)
    set_budget = _adapt_method(Device.set_budget)
    set_cloud_addresses = _adapt_method(Device.set_cloud_addresses)
    set_policy = _adapt_method(Device.set_policy)
    split_budget = _adapt_method(Device.split_budget)
    submit_action = _adapt_method(Device.submit_action)
    submit_group = _adapt_method(Device.submit_group)
    suspend = _adapt_method(Device.suspend)
    sync = _adapt_method(Device.sync)
    sync_for = _adapt_method(Device.sync_for)
    verify = _adapt_method(Device.verify)
    wait_for_erasure = _adapt_method(Device.wait_for_erasure)
