"""Single actions whose contracts the checks can evaluate."""

import time
from datetime import datetime, timezone

from ...record import Json, get_time
from ...scenario import FORBIDDEN_KEYS, build_scope_field
from ...values import encode_value, get_sequences, get_value_ids
from .client import Client, Read
from .items import choose_register, create_once_key
from .submissions import submit_action


def prepare_increment(client: Client) -> tuple[Json, Read, Json] | None:
    """Reads a counter. Returns the action that increments it, the read, and the fields of its submission."""
    key = f"counter/{int(client.random.paretovariate(0.7)) % 8}"
    read = client.read_items("get", key)
    if not read:
        return None
    versions = read.get_versions(key)
    count = max((int(value_id.split()[0]) for value_id in get_value_ids(versions)), default=0)
    writes = [{"key": key, "value": encode_value(f"{count + 1} {client.create_id()}")}]
    action = {"reads": [read.token], "spend": {"budget": "large", "amount": 10}, "writes": writes}
    return action, read, {"key": key, "count": count, "read_versions": [version[0] for version in versions]}


def increment_counter(client: Client) -> None:
    if increment := prepare_increment(client):
        action, read, fields = increment
        submit_action(client, "counter", action, read, **fields)


def submit_register_action(client: Client) -> None:
    """Overwrites a shared key through a local or a gated action."""
    key, value_id = choose_register(client), client.create_id()
    if read := client.read_items("get", key):
        action = {"reads": [read.token], "writes": [{"key": key, "value": encode_value(value_id)}]}
        fields = {"accept_conflicts": client.random.random() < 0.5, **build_scope_field(key)}
        purpose = client.random.choice(["note", "note", "edit"])
        submit_action(client, purpose, action | fields, read, key=key, value=value_id, observed=read.get_versions(key))


def submit_rule_action(client: Client) -> None:
    """Declares a read of every rule, sometimes another replica's, and sometimes with `fresh_from`."""
    read = client.read_items("list", "rule/", client.random.choice([None, None, 5]))
    if not read:
        return
    read, _ = client.exchange_read("rule", read, "rule/")
    action: Json = {"reads": [read.token]}
    fields: Json = {"view": get_sequences(read.event["items"]), "fresh_replica": None}
    device = client.random.choice(client.household.devices[:5])
    if client.random.random() < 0.3 and not device.is_retired and device is not client.replica:
        action["fresh_from"], fields["fresh_replica"] = [device.id], device.name
        if client.household.profile.expiry_share:
            action["expires_in_s"] = 30
    submit_action(client, "rule", action, read, is_foreign=read.event["replica"] != client.replica.name, **fields)


def submit_uncontended_action(client: Client) -> None:
    """Declares a read of a key that nobody writes again."""
    key = create_once_key(client)
    if key and (read := client.read_items("get", key)):
        submit_action(client, "uncontended", {"reads": [read.token]}, read)


def submit_idempotent_action(client: Client) -> None:
    submit_action(client, "idempotent", {"idempotency_key": f"key-{int(get_time())}"})


def submit_scheduled_action(client: Client) -> None:
    not_before_s = int(time.time()) + client.random.randint(1, 6)
    not_before = datetime.fromtimestamp(not_before_s, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    submit_action(client, "scheduled", {"not_before": not_before}, not_before_ms=not_before_s * 1000)


def submit_forbidden_request(client: Client) -> None:
    """Submits an action, and as a member a write, that the policy or an allowance forbids."""
    actions: list[Json] = [
        {"kind": "buy"},
        {"kind": "buy", "spend": {"budget": "large", "amount": 1}},
        {"kind": "buy", "spend": {"budget": "tight", "amount": 401}},
        {"kind": "treat", "spend": {"budget": "family" if client.replica.has_allowance else "pocket", "amount": 1}},
        {"kind": "rule"},
        {"kind": "granted"},
        {"kind": "edit", "consistency": "local"},
    ]
    if client.replica.role != "owner":
        actions.append({"kind": "owner"})
        write = {"key": client.random.choice(FORBIDDEN_KEYS), "value": encode_value("forbidden:0")}
        client.replica.call_api("put", write)
    submit_action(client, "forbidden", client.random.choice(actions))
