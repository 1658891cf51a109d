"""A repair uploads the lines of a rejected import, which overwrite confirmed values on every replica.

A daemon rejects an import for its last line, saves one put, and is killed. One bit of the WAL's copy of the state page
is then flipped. --control omits the rejected import."""

import json
import struct

from common import IS_CONTROL, Violation, generate_text, require, run_scenario

ITEM_COUNT = 3000
WAL_HEADER_BYTES, FRAME_HEADER_BYTES, FRAME_BYTES, STATE_PAGE_NUMBER = 32, 24, 4120, 3


def flip_state_page_bit(path):
    wal = bytearray(path.read_bytes())
    offsets = [
        offset
        for offset in range(WAL_HEADER_BYTES, len(wal) - FRAME_BYTES + 1, FRAME_BYTES)
        if wal[offset + 8 : offset + 16] == wal[16:24]
    ]
    frames = [(offset, *struct.unpack_from(">II", wal, offset)) for offset in offsets]
    commit_offset = max(offset for offset, _, page_count in frames if page_count)
    offset = max(
        offset for offset, page_number, _ in frames if page_number == STATE_PAGE_NUMBER and offset <= commit_offset
    )
    wal[offset + FRAME_HEADER_BYTES + 4060] ^= 1
    path.write_bytes(wal)


def run_test(cluster):
    laptop, phone = cluster.join_device("laptop"), cluster.join_device("phone")
    laptop.import_lines({"key": f"memory/{index}", "value": "confirmed"} for index in range(ITEM_COUNT))
    laptop.run("sync")
    laptop.start_daemon("--offline")
    laptop.call("put", key="note/1", value="before")
    if not IS_CONTROL:
        lines = [
            json.dumps({"key": f"memory/{index}", "value": "rejected " + generate_text(500)})
            for index in range(ITEM_COUNT)
        ]
        require(
            laptop.try_run("import", "-", stdin="\n".join([*lines, "{invalid"]))[0] == 1, "the invalid import succeeded"
        )
        require(laptop.get_values("memory/1000") == ["confirmed"], "the rejected import is visible before the damage")
    laptop.call("put", key="note/2", value="after")
    laptop.process.kill()
    laptop.process.wait()
    flip_state_page_bit(laptop.directory / "store.sqlite-wal")

    laptop.try_run("sync")
    laptop.run("sync")
    phone.run("sync")
    items = phone.run("list", "memory/")["items"]
    changed_items = [item for item in items if [version.get("value") for version in item["versions"]] != ["confirmed"]]
    if changed_items:
        conflict_count = sum(item["conflict"] for item in changed_items)
        raise Violation(
            f"expected {ITEM_COUNT} items with their confirmed value on another device, "
            f"got {len(changed_items)} with a value of the rejected import ({conflict_count} flagged)"
        )


run_scenario(run_test)
