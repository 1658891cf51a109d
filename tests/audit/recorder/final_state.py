"""Records what every replica, the files and the archive hold after the load and the faults have ended."""

import json
import subprocess
import time
from collections.abc import Iterator

from ..record import Json
from ..scenario import PRIVATE_MARKER, PRIVATE_SCOPE
from ..values import decode_value, summarize_item
from .clients.erasure import ERASABLE_KEY_PATTERN
from .files import search_files
from .household import Household, require_call
from .options import STALL_TIMEOUT_S
from .replicas import Device, Replica

MAX_AUDIT_COUNT = 150


def iterate_rows(replica: Replica, operation: str, field: str, body: Json) -> Iterator[Json]:
    while True:
        page = require_call(replica, operation, body)
        yield from page[field]
        if not page.get("next_page"):
            return
        body = {**body, "page": page["next_page"]}


def record_replica(replica: Replica) -> Json:
    """Returns the replica's actions."""
    queries = [{"prefix": prefix} for prefix in replica.prefixes]
    queries += [{"prefix": "", "scope": scope} for scope in replica.scopes]
    items, item_scopes = Json(), Json()
    for query in queries:
        for item in iterate_rows(replica, "list", "items", query):
            items[item["key"]] = summarize_item(item)
            item_scopes |= {item["key"]: query["scope"]} if "scope" in query else {}
    actions = {action["request_id"]: action for action in iterate_rows(replica, "action/list", "actions", {})}
    fields: Json = {"conflicts": None, "status": None}
    if isinstance(replica, Device):
        fields["status"] = require_call(replica, "status", {})
        if not replica.is_leaf:
            fields["conflicts"] = [item["key"] for item in iterate_rows(replica, "conflicts", "items", {})]
    replica.runner.record_event(
        "final",
        replica=replica.name,
        role=replica.role,
        is_leaf=replica.is_leaf,
        scopes=replica.scopes,
        prefixes=replica.prefixes,
        items=items,
        item_scopes=item_scopes,
        actions=actions,
        budgets={budget["name"]: budget for budget in iterate_rows(replica, "budget/list", "budgets", {})},
        **fields,
    )
    return actions


def record_audit_trails(replica: Replica, actions: Json) -> None:
    for kind in ("counter", "order"):
        request_ids = sorted(request_id for request_id, status in actions.items() if status["kind"] == kind)
        for request_id in request_ids[:: len(request_ids) // MAX_AUDIT_COUNT + 1]:
            trail = require_call(replica, "action/audit", {"request_id": request_id})
            trail["payload_id"] = decode_value((trail.pop("payload", None) or {}).get("text"))
            replica.runner.record_event("audit_trail", replica=replica.name, request_id=request_id, trail=trail)


def record_files(household: Household) -> None:
    runner = household.runner
    for device in household.list_active_devices():
        matches = search_files(device.directory, f"{ERASABLE_KEY_PATTERN}|{PRIVATE_MARKER}")
        runner.record_event(
            "device_files", replica=device.name, is_outsider=PRIVATE_SCOPE not in device.scopes, matches=matches
        )
    matches = search_files(runner.options.cluster_directory / "nodes", ERASABLE_KEY_PATTERN)
    runner.record_event("node_files", matches=matches)


def record_export(household: Household) -> None:
    """Records the default scope as the backups and the archive have it now."""
    options = household.runner.options
    if not household.runner.get_archive_directory().exists():
        return
    command = [options.binary, "household", "export", "--cluster", options.cluster_directory]
    command += ["--household", household.id, "--at", int(time.time() * 1000)]
    # The service's answer waits for the archive, which then covers that time.
    time.sleep(0.1)
    require_call(household.service, "action/submit", {"action": {"request_id": "export:0", "kind": "last"}})
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=STALL_TIMEOUT_S)
    rows = [[row["key"], decode_value(row.get("value"))] for row in map(json.loads, result.stdout.splitlines())]
    household.runner.record_event("export", error=result.stderr[-300:] if result.returncode else None, rows=rows)


def record_final_state(household: Household) -> None:
    for replica in (household.service, *household.list_active_devices()):
        actions = record_replica(replica)
        if replica in (household.service, household.owner):
            record_audit_trails(replica, actions)
    record_files(household)
    record_export(household)
