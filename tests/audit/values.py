"""Item values and payloads. Each has a unique id, `CLIENT:SEQUENCE`, and a checksum."""

import zlib
from typing import Any

from .record import Json

CORRUPT_VALUE_ID = "CORRUPT:0"


def encode_value(value_id: str, padding: str = "") -> str:
    return f"{value_id}|{zlib.crc32((value_id + padding).encode())}|{padding}"


def decode_value(value: str | None) -> str | None:
    """Returns the value's id, `CORRUPT_VALUE_ID` if its checksum is wrong, or None for a delete."""
    if value is None:
        return None
    value_id, _, padding = (value.split("|", 2) + ["", ""])[:3]
    return value_id if value == encode_value(value_id, padding) else CORRUPT_VALUE_ID


def parse_sequence(value_id: str) -> int:
    return int(value_id.rsplit(":", 1)[1])


def summarize_item(item: Json) -> list[list[Any]]:
    """Returns the sorted [version, value id] pairs of an item in a response."""
    return sorted([version["version"], decode_value(version.get("value"))] for version in item["versions"])


def get_value_ids(versions: list[list[Any]]) -> set[str]:
    return {version[1] for version in versions if version[1]}


def get_sequences(items: Json) -> dict[str, int]:
    """Returns the highest sequence of each key, or 0 for an absent key."""
    return {key: max(map(parse_sequence, get_value_ids(versions)), default=0) for key, versions in items.items()}
