"""Reads and ungated writes."""

import time
from collections import Counter

from ...scenario import HOT_REGISTERS, SCOPE_PREFIXES, get_scope
from ...values import get_sequences, get_value_ids
from .client import Client


def choose_register(client: Client) -> str:
    choice = client.random.random()
    if choice < 0.25:
        return f"{SCOPE_PREFIXES[client.random.choice(client.replica.scopes)]}{client.random.randrange(4)}"
    cold_key = f"register/cold/{int(client.random.paretovariate(0.4)) % 400}"
    return cold_key if choice < 0.55 and client.replica.can_read(cold_key) else client.random.choice(HOT_REGISTERS)


def update_register(client: Client) -> None:
    """Reads and overwrites a shared key, with a key's token, a prefix's token or the Homestate-Caller header."""
    key, start_count = choose_register(client), client.replica.start_count
    is_named = client.replica.kind == "daemon" and client.random.random() < 0.2
    headers = {"Homestate-Caller": client.name} if is_named else None
    if key in HOT_REGISTERS and client.random.random() < 0.3:
        read = client.read_items("list", "register/hot/", headers=headers)
    else:
        read = client.read_items("get", key, headers=headers)
    if not read:
        return
    if not is_named and not get_scope(key):
        read, key = client.exchange_read("register", read, key)
    time.sleep(client.random.choice([0] * 40 + [0.1, 0.1, 1.5]))
    value_id = None if client.random.random() < 0.15 else client.create_id()
    token = None if is_named else read.token
    client.write_items([key], value_id, read, token, headers, start_count=start_count, observed=read.get_versions(key))


def extend_chain(client: Client) -> None:
    """Writes two keys in one transaction that depends on everything under chain/."""
    if read := client.read_items("list", "chain/"):
        keys = [f"chain/{part}/{client.name}" for part in "ab"]
        client.write_items(keys, client.create_id(), read, dependencies=get_sequences(read.event["items"]))


def update_rule(client: Client) -> None:
    client.write_items([f"rule/{client.name}"], client.create_id())


def create_once_key(client: Client) -> str | None:
    value_id = client.create_id()
    key = f"once/{client.random.randrange(16**4):04x}/{value_id}"
    return key if client.write_items([key], value_id, observed=[]) else None


def write_once_key(client: Client) -> None:
    """Creates a key that is never overwritten, or deletes an earlier one."""
    if client.once_keys and client.random.random() < 0.3:
        key = client.once_keys.pop(client.random.randrange(len(client.once_keys)))
        read = client.read_items("get", key)
        if read and read.get_versions(key):
            client.write_items([key], None, read, read.token, observed=read.get_versions(key))
    elif new_key := create_once_key(client):
        client.once_keys.append(new_key)


def write_bulk(client: Client) -> None:
    """Overwrites or deletes all keys under one prefix in one transaction."""
    size = client.random.choice([20, 20, 150, 150, 900])
    prefix = f"bulk/{client.name}/{size}-{client.random.randrange(2)}/"
    if client.replica.can_read(prefix):
        client.household.bulk_prefixes.append(prefix)
        value_id = None if client.random.random() < 0.2 else client.create_id()
        client.write_items([f"{prefix}{index:03}" for index in range(size)], value_id, bulk_prefix=prefix)


def read_bulk(client: Client) -> None:
    prefixes = client.household.bulk_prefixes[-8:]
    if prefixes and client.replica.can_read(prefixes[0]):
        if read := client.fetch_items("list", client.random.choice(prefixes), client.random.choice([None, None, 64])):
            items = read.event.pop("items")
            counts = Counter(value_id for versions in items.values() for value_id in get_value_ids(versions))
            client.record_event("bulk_read", read.event, counts=counts)


def repeat_old_write(client: Client) -> None:
    if client.saved_writes:
        client.repeat_write(client.random.choice(client.saved_writes))
