"""The device, its scopes, its transactions and its plans."""

from __future__ import annotations

import builtins
import contextlib
import dataclasses
import json
import os
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, Literal

import msgpack

from ._buffer import install_fast_paths
from ._effects import Effect, EffectHandler, is_in_handler
from ._errors import InvalidInputError, ResetError, UnavailableError, translate_errors
from ._exit import register_shutdown
from ._ffi import homestate_ffi as ffi
from ._json import decode_json, encode_json
from ._types import (
    Action,
    Item,
    ItemList,
    Read,
    SearchHits,
    Value,
    convert_action,
    convert_item,
    convert_list,
    encode_value,
    get_token,
)

install_fast_paths()

Path = str | os.PathLike[str]

# Python handles a signal only between two foreign calls.
_WATCH_POLL_MS = 200
_PAGE_ITEMS = 10_000
_PAGE_ACTIONS = 10_000


def _identify_approval(action: ffi.PendingApproval | str) -> tuple[str, str | None]:
    return (action, None) if isinstance(action, str) else (f"{action.device}:{action.request_id}", action.content_hash)


def _build_write(key: str, value: Value | None, replaces: Read | None) -> ffi.Write:
    return ffi.Write(key=key, value=encode_value(value), replaces=None if replaces is None else get_token(replaces))


def _encode_put_value(value: Value) -> bytes:
    if not isinstance(value, (str, bytes)):
        raise TypeError(f"value must be str or bytes, not {type(value).__name__}")
    return value.encode() if isinstance(value, str) else value


def _unpack_list(packed: bytes) -> ItemList:
    items, token = msgpack.unpackb(packed, use_list=False)
    return ItemList(list(map(Item, items)), token)


def _iterate_pages(device: ffi.Device, prefix: str, only_conflicts: bool) -> Iterator[Item]:
    after_key, record_read = None, translate_errors(device.record_page_read)
    while True:
        page = translate_errors(device.prefetch_page)(prefix, after_key, _PAGE_ITEMS, only_conflicts)
        items = _unpack_list(translate_errors(page.pack_items)()).items
        for index, item in enumerate(items):
            record_read(page, index)
            yield item
        record_read(page, len(items))
        if not items:
            return
        after_key = items[-1].key


def _convert_path(path: Path | None) -> str | None:
    return None if path is None else os.fspath(path)


class Transaction:
    """Collects writes that become visible together on every replica."""

    def __init__(self) -> None:
        self._writes: list[tuple[str, bytes | None, str | None]] = []

    @translate_errors
    def put(self, key: str, value: Value, *, replaces: Read | None = None) -> None:
        self._add_write(key, _encode_put_value(value), replaces)

    def delete(self, key: str, *, replaces: Read | None = None) -> None:
        self._add_write(key, None, replaces)

    def _add_write(self, key: str, value: bytes | None, replaces: Read | None) -> None:
        if not isinstance(key, str):
            raise TypeError(f"key must be str, not {type(key).__name__}")
        self._writes.append((key, value, None if replaces is None else get_token(replaces)))


class Scope:
    """The items of one scope. Each method is as that of `Device`. A private scope's prefixes end in "/"."""

    def __init__(self, device: Device, scope: ffi.Scope) -> None:
        self._device = device
        self._scope = scope

    @translate_errors
    def get(self, key: str) -> Item:
        return convert_item(self._scope.get_item(key))

    @translate_errors
    def list(self, prefix: str = "") -> ItemList:
        return convert_list(self._scope.list_items(prefix))

    @translate_errors
    def list_conflicts(self) -> ItemList:
        return convert_list(self._scope.list_conflicts())

    @translate_errors
    def put(self, key: str, value: Value, *, replaces: Read | None = None) -> str:
        return self._scope.save_write(_build_write(key, _encode_put_value(value), replaces))

    @translate_errors
    def delete(self, key: str, *, replaces: Read | None = None) -> str:
        return self._scope.save_write(_build_write(key, None, replaces))

    @contextlib.contextmanager
    def begin_transaction(self) -> Iterator[Transaction]:
        transaction = Transaction()
        yield transaction
        translate_errors(self._scope.save_transaction)([_build_write(*write) for write in transaction._writes])

    def watch(self, source: str | ItemList = "", *, timeout_s: float | None = None) -> Iterator[Item]:
        return (item for item in self._poll_source(source, timeout_s) if item is not None)

    @translate_errors
    def _poll_source(self, source: str | ItemList, timeout_s: float | None) -> Iterator[Item | None]:
        token = self._scope.get_change_token(get_token(source))
        return self._device._poll_changes(token, timeout_s, self.get)


class Plan:
    """Records each read, so that the action cannot omit one."""

    def __init__(self, device: Device) -> None:
        self._device = device
        self._reads: builtins.list[Read] = []

    def _open_scope(self, name: str | None) -> Device | Scope:
        return self._device if name is None else self._device.open_scope(name)

    def get(self, key: str, *, scope: str | None = None) -> Item:
        self._reads.append(item := self._open_scope(scope).get(key))
        return item

    def list(self, prefix: str, *, scope: str | None = None) -> ItemList:
        self._reads.append(items := self._open_scope(scope).list(prefix))
        return items

    def search(self, query: str, *, prefix: str = "", limit: int = 20, scope: str | None = None) -> SearchHits:
        self._reads.extend(hits := self._device.search(query, prefix=prefix, limit=limit, scope=scope))
        return hits

    def submit_action(self, action: Action, *, offline: bool = False, timeout_s: float = 15) -> ffi.ActionStatus:
        declared = dataclasses.replace(action, reads=[*action.reads, *self._reads])
        return self._device.submit_action(declared, offline=offline, timeout_s=timeout_s)


class Device:
    """An open store. It is a context manager and may be shared by threads.

    `guard_directory` holds the rollback guard and must be excluded from backups. By default it is
    under XDG_STATE_HOME.
    """

    @translate_errors
    def __init__(self, directory: Path, *, guard_directory: Path | None = None, accept_loss: bool = False) -> None:
        """Opens a store without connecting.

        With `accept_loss`, the repair of a damaged store may discard unsent writes that may be intact,
        such as those on an unreadable page, and a sync may send an interrupted spend without its guard.
        """
        self._device = ffi.Device(os.fspath(directory), _convert_path(guard_directory), accept_loss)

    @classmethod
    @translate_errors
    def join(
        cls,
        directory: Path,
        name: str,
        invite: str,
        *,
        guard_directory: Path | None = None,
        scopes: Sequence[str] | None = None,
        prefixes: Sequence[str] | None = None,
    ) -> Device:
        """Redeems `invite` and creates a store. It does not sync.

        With `scopes` or `prefixes` the device is a leaf, which stores only those scopes and the default one, or those
        prefixes of it. The operations "scope/subscribe" and "scope/unsubscribe" of `call` change them.
        """
        if isinstance(scopes, str) or isinstance(prefixes, str):
            raise TypeError("scopes and prefixes must be sequences of str, not one str")
        lists = [None if names is None else builtins.list(names) for names in (scopes, prefixes)]
        device = cls.__new__(cls)
        device._device = ffi.Device.join(os.fspath(directory), name, invite, _convert_path(guard_directory), *lists)
        return device

    def close(self) -> None:
        """Waits for running effects, ends the connections and releases the store.

        In an effect handler it returns at once, and the rest follows the handler's return.
        """
        if is_in_handler(id(self)):
            self._device.start_shut_down()
        else:
            self._device.shut_down()

    @translate_errors
    def suspend(self) -> None:
        """Waits for running effects, ends the connections and releases the store's lock until `resume`."""
        if is_in_handler(id(self)):
            raise InvalidInputError("an effect handler cannot suspend the device")
        self._device.suspend_device()

    @translate_errors
    def resume(self) -> None:
        """Raises LockedError while another process has the store open, and may be repeated."""
        self._device.resume_device()

    def __enter__(self) -> Device:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @translate_errors
    def call(self, operation: str, parameters: Mapping[str, Any] | None = None) -> Any:
        """Executes an operation of the HTTP API, such as "budget/transfer", and returns its decoded result."""
        return decode_json(self._device.call(operation, encode_json(dict(parameters or {})) or "{}"))

    @translate_errors
    def get(self, key: str) -> Item:
        return Item(msgpack.unpackb(self._device.get_packed_item(key), use_list=False))

    @translate_errors
    def list(self, prefix: str = "") -> ItemList:
        return _unpack_list(self._device.list_packed_items(prefix))

    @translate_errors
    def list_conflicts(self) -> ItemList:
        return _unpack_list(self._device.list_packed_conflicts())

    @translate_errors
    def search(self, query: str, *, prefix: str = "", limit: int = 20, scope: str | None = None) -> SearchHits:
        """Finds the items whose key and values have every word of `query`. Each counts as a read of its key."""
        hits = self._device.search_items(query, prefix, limit, scope)
        return SearchHits(list(map(convert_item, hits.items)), hits.has_more)

    def iterate_items(self, prefix: str = "") -> Iterator[Item]:
        """As `list`, with one page in memory at a time. An item counts as read once it is yielded."""
        return _iterate_pages(self._device, prefix, only_conflicts=False)

    def iterate_conflicts(self) -> Iterator[Item]:
        """As `list_conflicts`, with one page in memory at a time."""
        return _iterate_pages(self._device, "", only_conflicts=True)

    @translate_errors
    def put(self, key: str, value: Value, *, replaces: Read | None = None) -> str:
        """Saves durably and returns the version.

        It supersedes exactly what the read `replaces` saw, or else what this object last read of `key`.
        """
        return self._device.save_write(_build_write(key, _encode_put_value(value), replaces))

    @translate_errors
    def delete(self, key: str, *, replaces: Read | None = None) -> str:
        return self._device.save_write(_build_write(key, None, replaces))

    @contextlib.contextmanager
    def begin_transaction(self) -> Iterator[Transaction]:
        """Saves the writes when the block ends, and none if it raises."""
        transaction = Transaction()
        yield transaction
        packed_writes = translate_errors(msgpack.packb)(transaction._writes)
        translate_errors(self._device.save_packed_transaction)(packed_writes)

    @translate_errors
    def import_file(self, path: Path) -> int:
        """Saves every line of a JSON Lines file in UTF-8 or UTF-16, or none if one is invalid. Returns their number."""
        return self._device.import_file(os.fspath(path))

    def watch(self, source: str | ItemList = "", *, timeout_s: float | None = None) -> Iterator[Item]:
        """Yields each item that changes under a prefix from now on, or after a list or its saved token.

        The iteration ends when nothing has changed for `timeout_s`.
        """
        return (item for item in self._poll_source(source, timeout_s) if item is not None)

    @translate_errors
    def _poll_source(self, source: str | ItemList, timeout_s: float | None) -> Iterator[Item | None]:
        token = self._device.get_change_token(get_token(source))
        return self._poll_changes(token, timeout_s, self.get)

    def _poll_changes(
        self, token: str, timeout_s: float | None, get_item: Callable[[str], Item]
    ) -> Iterator[Item | None]:
        """Yields None after each poll, so that no step blocks for long."""
        changed_at = time.monotonic()
        unread_keys: dict[str, None] = {}
        while True:
            page = translate_errors(self._device.wait_for_changes)(token, _WATCH_POLL_MS)
            if page.reset:
                raise ResetError("the changes are no longer known; list the prefix again")
            token = page.token
            unread_keys.update(dict.fromkeys(page.keys))
            for key in builtins.list(unread_keys):
                try:
                    item = get_item(key)
                except UnavailableError:
                    break  # The device is suspended, so the key is read after a later poll.
                del unread_keys[key]
                yield item
                changed_at = time.monotonic()
            if not page.keys and timeout_s is not None and time.monotonic() - changed_at >= timeout_s:
                return
            yield None

    @translate_errors
    def create_scope(self, name: str, members: Sequence[str] = ()) -> ffi.ScopeInfo:
        """Online. Naming `members` makes the scope private. "cloud" admits the cloud service and the webhooks."""
        if isinstance(members, str):
            raise TypeError("members must be a sequence of names, not one str")
        return self._device.create_scope(name, builtins.list(members))

    @translate_errors
    def erase(self, prefix: str, *, scope: str | None = None) -> None:
        """Online. Removes every version of every key that starts with `prefix`. It cannot be undone."""
        self._device.erase_prefix(prefix, scope)

    @translate_errors
    def delete_scope(self, name: str) -> None:
        """As `erase`, for a whole scope and its key."""
        self._device.delete_scope(name)

    @translate_errors
    def remove_member(self, member: str) -> None:
        """Online, owner only. Removes the member's devices, and deletes the scopes that have no other member."""
        self._device.remove_member(member)

    @translate_errors
    def wait_for_erasure(self, timeout_s: float = 60) -> None:
        """Returns once no node's files have what was erased so far."""
        self._device.wait_for_erasure(round(timeout_s * 1000))

    @translate_errors
    def list_scopes(self) -> builtins.list[ffi.ScopeInfo]:
        return self._device.list_scopes()

    @translate_errors
    def open_scope(self, name: str) -> Scope:
        """Raises unless this device can read the scope."""
        return Scope(self, self._device.open_scope(name))

    @translate_errors
    def sync(self, *, peer: str | None = None, timeout_s: float = 60) -> ffi.SyncReport:
        """Exchanges history with the cloud, or with the device at `peer`, and gets held actions decided."""
        return self._device.sync(peer, round(timeout_s * 1000))

    @translate_errors
    def sync_for(self, duration_s: float, *, peer: str | None = None) -> ffi.SyncOutcome:
        """Syncs for at most `duration_s`, decisions first, and reports what remains."""
        return self._device.sync_for(round(duration_s * 1000), peer)

    @translate_errors
    def list_cloud_addresses(self) -> builtins.list[str]:
        return self._device.list_cloud_addresses()

    @translate_errors
    def set_cloud_addresses(self, addresses: builtins.list[str]) -> None:
        """Replaces the cloud's addresses, offline too. Each is `host:port`."""
        self._device.set_cloud_addresses(addresses)

    @translate_errors
    def set_background_sync(self, enabled: bool) -> None:
        """While enabled, the device stays connected and reconnects by itself."""
        self._device.set_background_sync(enabled)

    @translate_errors
    def set_application_state(self, state: ffi.ApplicationState) -> None:
        """`BACKGROUND` saves the battery, and finds a failed node within half an hour instead of 4 s."""
        self._device.set_application_state(state)

    @translate_errors
    def get_status(self) -> ffi.Status:
        return self._device.get_status()

    @translate_errors
    def verify(self) -> ffi.Verification:
        """Checks every stored record. The next sync repairs what is damaged."""
        return self._device.verify()

    def set_effect_handler(self, handler: Callable[[Effect], Any]) -> None:
        """Runs each committed effect at most once, on another thread.

        A return is `succeeded`, with the returned value, or that of an EffectResult, as the JSON result.
        EffectFailed is `failed`, and any other exception is `unknown`. A coroutine runs in its own event loop.
        """
        self._install_handler(EffectHandler(handler, id(self)))

    @translate_errors
    def _install_handler(self, handler: EffectHandler) -> None:
        self._device.set_effect_handler(handler)
        # A library thread that calls Python while the interpreter exits would abort the process.
        register_shutdown(self, self._device.shut_down)

    def begin_plan(self) -> Plan:
        return Plan(self)

    @translate_errors
    def submit_action(self, action: Action, *, offline: bool = False, timeout_s: float = 15) -> ffi.ActionStatus:
        """Connects if the action needs the gate, unless `offline`, and waits for its effect."""
        return self._device.submit_action(convert_action(action), offline, round(timeout_s * 1000))

    @translate_errors
    def submit_group(
        self, group_id: str, actions: Sequence[Action], *, offline: bool = False, timeout_s: float = 15
    ) -> ffi.GroupStatus:
        """As `submit_action`, for up to 100 actions that all commit, or none does. Their effects run in order."""
        converted = [convert_action(action) for action in actions]
        return self._device.submit_group(group_id, converted, offline, round(timeout_s * 1000))

    @translate_errors
    def list_approvals(self) -> builtins.list[ffi.PendingApproval]:
        """Online, like the next two. Returns the actions that wait for an approver, with their content."""
        return self._device.list_approvals()

    @translate_errors
    def approve_action(self, action: ffi.PendingApproval | str) -> ffi.ActionStatus:
        """Call it only on a person's word, never for the model that submits actions. A string is a request id."""
        return self._device.approve_action(*_identify_approval(action))

    @translate_errors
    def deny_action(self, action: ffi.PendingApproval | str) -> ffi.ActionStatus:
        return self._device.deny_action(*_identify_approval(action))

    @translate_errors
    def explain_action(self, action: Action) -> ffi.ActionStatus:
        """Answers as an offline submission would, with no side effect."""
        return self._device.explain_action(convert_action(action))

    @translate_errors
    def get_action_status(self, request_id: str) -> ffi.ActionStatus:
        return self._device.get_action_status(request_id)

    @translate_errors
    def list_actions(self) -> builtins.list[ffi.ActionStatus]:
        return self._device.list_actions()

    def iterate_actions(self, /, **filters: Any) -> Iterator[ffi.ActionStatus]:
        """As `list_actions`, newest first, with one page in memory at a time.

        The filters are `state`, `reason`, `outcome`, `kind`, `member`, `device`, `scope`, `budget`, `contested`,
        `overcharged`, `since_ms` and `until_ms`.
        """
        query = ffi.ActionQuery(limit=_PAGE_ACTIONS, **filters)
        while True:
            page = translate_errors(self._device.query_actions)(query)
            yield from page.actions
            if page.next_page is None:
                return
            query.page = page.next_page

    @translate_errors
    def audit_action(self, request_id: str) -> ffi.ActionAudit:
        """Returns what the action read, its payload, the policy's terms, its member, its approver and its times."""
        return self._device.audit_action(request_id)

    @translate_errors
    def cancel_action(self, request_id: str) -> ffi.ActionStatus:
        """An action that was already sent stays held until the next sync."""
        return self._device.cancel_action(request_id)

    @translate_errors
    def report_outcome(
        self, request_id: str, outcome: ffi.Outcome, *, charged: int | None = None, result: Any = None
    ) -> ffi.ActionStatus:
        """Settles a committed action. The budget shows it after the next sync."""
        return self._device.report_outcome(request_id, outcome, charged, encode_json(result))

    @translate_errors
    def refund_action(self, request_id: str, *, refund_id: str, amount: int) -> ffi.ActionStatus:
        """Online. A retry with the same `refund_id` refunds once."""
        return self._device.refund_action(request_id, refund_id, amount)

    @translate_errors
    def get_budget(self, name: str) -> ffi.Budget:
        return self._device.get_budget(name)

    @translate_errors
    def set_budget(
        self,
        name: str,
        *,
        limit: int,
        currency: str,
        period: Literal["day", "week", "month"],
        escrow: int | None = None,
        count_undated: bool = False,
        parent: str | None = None,
        member: str | None = None,
    ) -> None:
        """Online and owner only, like the methods that follow. Amounts are in minor units.

        Without `escrow`, a budget keeps its cap, and a new one has 0. `count_undated` lets a longer period count the
        amounts for which a release before 0.4.0 stored no day. `parent` and `member` make it an allowance: an omitted
        one keeps its value, and "" removes it.
        """
        self._device.set_budget(name, limit, currency, period, escrow, count_undated, parent, member)

    @translate_errors
    def split_budget(self, name: str, shares: Mapping[str, int]) -> None:
        """`shares` maps device ids to amounts. An empty mapping selects the automatic split."""
        self._device.split_budget(name, dict(shares))

    @translate_errors
    def set_policy(self, policy: Mapping[str, Any]) -> None:
        self._device.set_policy(json.dumps(policy))

    @translate_errors
    def remove_device(self, device: str) -> None:
        self._device.remove_device(device)
