"""One sequential client of one replica, which records its reads and writes."""

import base64
import itertools
import time
from dataclasses import dataclass
from random import Random
from typing import Any

from ...record import Event, Json, get_time
from ...scenario import PRIVATE_MARKER, build_scope_field
from ...values import decode_value, encode_value
from ..household import Household
from ..replicas import COMMAND_FAILED, Replica
from ..transport import NO_RESPONSE, Response

UNAVAILABLE_STATUSES = (NO_RESPONSE, 503)
UNCERTAIN_STATUSES = (*UNAVAILABLE_STATUSES, 500, COMMAND_FAILED)


@dataclass(frozen=True)
class Read:
    event: Event
    token: str

    def get_versions(self, key: str) -> list[list[Any]]:
        """Returns the [version, value id] pairs of `key`."""
        return [version[:2] for version in self.event["items"].get(key, [])]

    def get_origin(self) -> Json:
        """Returns the fields of an event that depends on this read."""
        event = self.event
        return {"epoch": event["epoch"], "cloud_epoch": event["cloud_epoch"], "read_start": event["start"]}


@dataclass(frozen=True)
class SavedWrite:
    event: Event
    operation: str
    body: Json
    result: Json


class Client:
    def __init__(self, household: Household, replica: Replica, suffix: object) -> None:
        self.household, self.replica, self.shared = household, replica, household.runner.shared
        self.name = f"{replica.member}.{suffix}"
        self.random = Random(f"{household.runner.options.seed}/{household.index}/{self.name}")
        self.sequence = itertools.count(1)
        self.operation_count = 0
        self.once_keys: list[str] = []
        self.saved_writes: list[SavedWrite] = []
        self.submissions: list[Event] = []
        self.undecided_submissions: list[Event] = []
        self.committed_spends: list[Event] = []
        # The submissions of each group or sequence that has not ended.
        self.unfinished_plans: list[list[Event]] = []

    def create_id(self) -> str:
        return f"{self.name}:{next(self.sequence)}"

    def create_padding(self, max_bytes: int) -> str:
        size = min(max_bytes, int(self.random.paretovariate(0.75) * 12))
        if self.random.random() < 0.6:
            return base64.b64encode(self.random.randbytes(size * 3 // 4)).decode()
        return "é" * (size // 2)

    def is_active(self) -> bool:
        return not self.replica.is_retired and get_time() < self.household.drain_deadline

    def begin_event(self, **fields: Any) -> Event:
        epochs = {"epoch": self.replica.get_epoch(), "cloud_epoch": self.shared.cloud_epoch.value}
        return {"replica": self.replica.name, "client": self.name, "start": get_time(), **epochs, **fields}

    def record_event(self, event_type: str, event: Event, /, **fields: Any) -> None:
        epochs = {"end_epoch": self.replica.get_epoch(), "end_cloud_epoch": self.shared.cloud_epoch.value}
        self.household.runner.record_event(event_type, **{**event, "end": get_time(), **epochs, **fields})

    def call_api(self, operation: str, body: Json, headers: dict[str, str] | None = None) -> Response:
        """Records an error response, and backs off after any failure."""
        event = self.begin_event(operation=operation, isolation_id=self.replica.isolation_id)
        status, result = self.replica.call_api(operation, body, headers=headers)
        if status not in (200, *UNAVAILABLE_STATUSES):
            request_id = body.get("action", body).get("request_id")
            self.record_event("error", event, status=status, detail=result.get("error"), request_id=request_id)
        if status != 200:
            time.sleep(0.1)
        return status, result

    def fetch_items(
        self, operation: str, key: str, limit: int | None = None, headers: dict[str, str] | None = None
    ) -> Read | None:
        """Runs `get`, or `list` with all its pages. Returns None after an error."""
        event = self.begin_event(operation=operation, key=key, page_count=0)
        body: Json = {"key" if operation == "get" else "prefix": key, **build_scope_field(key)}
        body |= {"limit": limit} if limit else {}
        items, problems = [], []
        while True:
            status, result = self.call_api(operation, body, headers)
            if status != 200:
                return None
            event["page_count"] += 1
            page = result.get("items", [result])
            if self.replica.kind != "command" and len(page) > (limit or 1000):
                problems.append(f"a page has {len(page)} items with the limit {limit}")
            items += page
            if not result.get("next_page"):
                break
            body["page"] = result["next_page"]
        keys = [item["key"].encode() for item in items]
        if keys != sorted(set(keys)):
            problems.append("the keys are unsorted or repeated")
        for item in items:
            if item["conflict"] != (len(item["versions"]) > 1) or not item["key"].startswith(key):
                problems.append(f"{item['key']} has a wrong conflict flag or prefix")
        if problems:
            self.record_event("malformed_read", event, detail=problems)
        event["items"] = {
            item["key"]: [[v["version"], decode_value(v.get("value")), v["synced"]] for v in item["versions"]]
            for item in items
        }
        return Read(event, result["token"])

    def read_items(
        self, operation: str, key: str, limit: int | None = None, headers: dict[str, str] | None = None
    ) -> Read | None:
        """Fetches items, and records the read."""
        read = self.fetch_items(operation, key, limit, headers)
        if read:
            self.record_event("read", read.event)
        return read

    def exchange_read(self, pool_name: str, read: Read, key: str) -> tuple[Read, str]:
        """Publishes a read of `key`, and sometimes returns an older one of any replica instead."""
        pool = self.household.read_pools[pool_name]
        pool.append((read, key))
        other, other_key = pool[-1 - self.random.randrange(min(len(pool), self.random.choice([4, 30, 1000])))]
        if self.random.random() < 0.85 or not self.replica.can_read(other_key):
            return read, key
        epochs = {name: read.event[name] for name in ("epoch", "cloud_epoch")}
        return Read(other.event | epochs, other.token), other_key

    def build_write(self, keys: list[str], value_id: str | None, token: str | None, padding: str) -> tuple[str, Json]:
        max_bytes = 300000 // len(keys) if keys[0].startswith(("once/", "bulk/", "register/cold/")) else 3000
        padding += PRIVATE_MARKER if PRIVATE_MARKER in keys[0] else ""
        writes: list[Json] = [{"key": key, **({"replaces": token} if token else {})} for key in keys]
        for write in writes:
            if value_id:
                write["value"] = encode_value(value_id, padding or self.create_padding(max_bytes))
            elif len(keys) > 1:
                write["deleted"] = True
        if len(keys) > 1:
            return "write", {"writes": writes}
        return "put" if value_id else "delete", writes[0] | build_scope_field(keys[0])

    def write_items(
        self,
        keys: list[str],
        value_id: str | None,
        read: Read | None = None,
        token: str | None = None,
        headers: dict[str, str] | None = None,
        padding: str = "",
        start_count: int | None = None,
        **fields: Any,
    ) -> bool:
        """Puts `value_id` under all `keys`, or deletes them if it is None. Returns whether that was acknowledged.

        A write with a request id is repeated until it has an answer, or until the replica's epoch changes.
        A write with `headers` relies on the read that the daemon remembers, unless `start_count` has changed since.
        """
        event = self.begin_event(keys=keys[:1] if "bulk_prefix" in fields else keys, value=value_id, **fields)
        event |= {"key_count": len(keys), "is_uncertain": False, **(read.get_origin() if read else {})}
        operation, body = self.build_write(keys, value_id, token, padding)
        if not token and not headers:
            body["overwrite"] = True
        if self.replica.kind != "command" and not headers and self.random.random() < 0.6:
            body["request_id"] = f"write/{self.create_id()}"
        status, result = NO_RESPONSE, Json()
        while self.replica.get_epoch() == event["epoch"] and self.is_active():
            status, result = self.call_api(operation, body, headers)
            event["is_uncertain"] |= status in UNCERTAIN_STATUSES
            if status not in UNAVAILABLE_STATUSES or "request_id" not in body:
                break
        is_blind = bool(headers) and start_count != self.replica.start_count
        version = result.get("version")
        self.record_event("write", event, is_acknowledged=status == 200, version=version, is_blind=is_blind)
        if status == 200 and "request_id" in body and self.random.random() < 0.1:
            self.saved_writes.append(SavedWrite(event, operation, body, result))
            self.repeat_write(self.saved_writes[-1])
        return status == 200

    def repeat_write(self, write: SavedWrite) -> None:
        if write.event["epoch"] == self.replica.get_epoch():
            event = self.begin_event(key=write.event["keys"][0], epoch=write.event["epoch"])
            status, result = self.call_api(write.operation, write.body)
            is_different = status == 200 and result != write.result or status == 400
            self.record_event("write_retry", event, is_different=is_different, error=result.get("error"))
