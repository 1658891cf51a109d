"""A synchronized value that was damaged in a 0.1.0 store is still served if fd4c218 has migrated that store."""

import contextlib
import os
import sqlite3

import common
from common import IS_CONTROL, check, run_test, sync_all

VALUE = "limit=1000"
CURRENT_BINARY, common.BINARY = common.BINARY, os.environ["OLD_HOMESTATE"]


def test(cluster):
    (phone,) = cluster.join_devices("phone")
    phone.run("put", "rule", VALUE)
    sync_all(phone)
    path = phone.directory / "store.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    check(VALUE.encode() in path.read_bytes(), f"{path} lacks {VALUE!r}")
    if not IS_CONTROL:
        path.write_bytes(path.read_bytes().replace(VALUE.encode(), b"limit=9000"))
    common.BINARY = os.environ["FD4C218_HOMESTATE"]
    phone.run("status")
    common.BINARY = CURRENT_BINARY
    cluster.restart()
    sync_all(phone)
    values = phone.get_values("rule")
    return values == [VALUE], f"expected {[VALUE]}, got {values}"


run_test(test)
