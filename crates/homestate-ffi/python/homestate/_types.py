"""Items and actions."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, NamedTuple

from ._errors import ConflictError, InternalError
from ._ffi import homestate_ffi as ffi
from ._json import encode_json

Value = str | bytes


def encode_value(value: Value | None) -> bytes | None:
    return value.encode() if isinstance(value, str) else value


class ItemVersion(NamedTuple):
    """A put, or a delete if `value` is None. `synced` says that it has reached the cloud."""

    version: str
    device: str
    value: bytes | None
    synced: bool
    timestamp_ms: int


class Item:
    """All live versions of one key. It is false if the key is absent."""

    __slots__ = ("key", "token", "unreadable_versions", "_versions")

    def __init__(self, packed: tuple[str, bool, Sequence[Any], str], unreadable_versions: Sequence[str] = ()) -> None:
        """`unreadable_versions` are the puts in a private scope whose values fail authentication."""
        self.key, _, self._versions, self.token = packed
        self.unreadable_versions = unreadable_versions

    @property
    def versions(self) -> list[ItemVersion]:
        return list(map(ItemVersion._make, self._versions))

    @property
    def conflict(self) -> bool:
        return len(self._versions) > 1

    @property
    def value(self) -> bytes | None:
        """The only value, or None if the key is absent. Raises ConflictError if there are several."""
        if self.conflict:
            raise ConflictError(
                f"{self.key!r} has {len(self._versions)} versions; read `versions` and write with `replaces`"
            )
        if self.unreadable_versions:
            raise InternalError(f"the value of {self.key!r} fails authentication")
        return self.versions[0].value if self._versions else None

    @property
    def text(self) -> str | None:
        """`value`, decoded as UTF-8."""
        value = self.value
        return None if value is None else value.decode()

    def __bool__(self) -> bool:
        return bool(self._versions)

    def __repr__(self) -> str:
        return f"Item({self.key!r}, values={[version.value for version in self.versions]})"


@dataclass(frozen=True)
class ItemList:
    """Items in key order, and the token of the whole prefix."""

    items: list[Item]
    token: str

    def __iter__(self) -> Iterator[Item]:
        return iter(self.items)

    def __len__(self) -> int:
        return len(self.items)


@dataclass(frozen=True)
class SearchHits:
    """The best items first. `has_more` says that further items match."""

    items: list[Item]
    has_more: bool

    def __iter__(self) -> Iterator[Item]:
        return iter(self.items)

    def __len__(self) -> int:
        return len(self.items)


def convert_item(item: ffi.Item) -> Item:
    versions = [(live.version, live.device, live.value, live.synced, live.timestamp_ms) for live in item.versions]
    unreadable_versions = [live.version for live in item.versions if live.unreadable]
    return Item((item.key, item.conflict, versions, item.token), unreadable_versions)


def convert_list(items: ffi.ItemList) -> ItemList:
    return ItemList(list(map(convert_item, items.items)), items.token)


Read = Item | ItemList | str


def get_token(read: Read) -> str:
    return read if isinstance(read, str) else read.token


class Spend(NamedTuple):
    """The most that an action may charge, in minor units."""

    budget: str
    amount: int


@dataclass(frozen=True)
class Action:
    """A request to do something once, provided that `reads` are still current. A write of None deletes."""

    request_id: str
    kind: str
    reads: Sequence[Read] = ()
    spend: Spend | None = None
    writes: Mapping[str, Value | None] = field(default_factory=dict)
    executor: ffi.Executor = ffi.Executor.DEFAULT
    payload: Any = None
    consistency: ffi.Consistency | None = None
    idempotency_key: str | None = None
    fresh_from: Sequence[str] = ()
    expires_in_s: int | None = None
    refuse_if_unavailable: bool = False
    accept_conflicts: bool = False
    depends_on: Sequence[str] = ()
    writes_on_success: Mapping[str, Value | None] = field(default_factory=dict)
    scope: str | None = None
    not_before: datetime | str | None = None

    def __post_init__(self) -> None:
        # Iterating over a list's items would drop the read of its prefix, and over a string would split it.
        for name in ("reads", "fresh_from", "depends_on"):
            value = getattr(self, name)
            if isinstance(value, Read):
                object.__setattr__(self, name, [value] if value != "" else [])
            elif not isinstance(value, Sequence):
                # An iterator would be empty at the action's second use.
                object.__setattr__(self, name, list(value))


def _convert_writes(writes: Mapping[str, Value | None]) -> list[ffi.ActionWrite]:
    return [ffi.ActionWrite(key=key, value=encode_value(value)) for key, value in writes.items()]


def convert_action(action: Action) -> ffi.Action:
    return ffi.Action(
        request_id=action.request_id,
        kind=action.kind,
        reads=[get_token(read) for read in action.reads],
        spend=None if action.spend is None else ffi.Spend(budget=action.spend[0], amount=action.spend[1]),
        writes=_convert_writes(action.writes),
        executor=action.executor,
        payload_json=encode_json(action.payload),
        consistency=action.consistency,
        idempotency_key=action.idempotency_key,
        fresh_from=list(action.fresh_from),
        expires_in_s=action.expires_in_s,
        refuse_if_unavailable=action.refuse_if_unavailable,
        accept_conflicts=action.accept_conflicts,
        depends_on=list(action.depends_on),
        writes_on_success=_convert_writes(action.writes_on_success),
        scope=action.scope,
        not_before=action.not_before.isoformat() if isinstance(action.not_before, datetime) else action.not_before,
    )
