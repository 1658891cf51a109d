"""Puts under a series of prefixes, each of which is erased once."""

import time

from .client import Client

# Matches a key of `put_erasable_key` in a file.
ERASABLE_KEY_PATTERN = r"erase/\d+-\d+/[\w.:]+\$"


def choose_prefix(client: Client) -> str:
    """Returns the prefix that is erased next, or a recently erased one."""
    number = client.household.erasure_count - client.random.choice([0, 0, 0, 1, 1, 4])
    return client.household.get_erasure_prefix(max(0, number))


def put_erasable_key(client: Client) -> None:
    value_id = client.create_id()
    client.write_items([f"{choose_prefix(client)}{value_id}$"], value_id)


def read_erasable_keys(client: Client) -> None:
    client.read_items("list", choose_prefix(client))


def erase_next_prefix(client: Client, waits: bool) -> None:
    prefix = client.household.get_erasure_prefix(client.household.erasure_count)
    # The checks learn from this read what the cloud had.
    if client.read_items("list", prefix):
        event = client.begin_event(prefix=prefix, waits=waits)
        status, result = client.replica.call_api("erase", {"prefix": prefix, "wait": waits}, 70 if waits else 6)
        client.record_event("erasure", event, is_acknowledged=status == 200, error=result.get("error"))
        client.household.erasure_count += 1


def erase_prefixes(clients: list[Client]) -> None:
    """Erases through a random one of `clients`, until the load stops."""
    generator = clients[0].random
    while not clients[0].shared.is_stopping.value:
        time.sleep(generator.uniform(2, 12))
        client = generator.choice(clients)
        if not client.replica.is_offline():
            erase_next_prefix(client, waits=False)
