"""Overwriting the keys of one large transaction, within the limit of 8 MiB, must not block the household for
minutes."""

import time

from common import IS_CONTROL, create_cluster, run_main

WRITE_COUNT, TIMEOUT_S = 360_000, 60


def build_writes(prefix):
    return [{"key": f"{prefix}{index:05x}", "value": "1"} for index in range(WRITE_COUNT)]


def test():
    with create_cluster() as cluster:
        cluster.start()
        household = cluster.create_household()
        # The control's first transaction has other keys, so the action overwrites nothing.
        cluster.call(household, "write", {"request_id": "first", "writes": build_writes("b" if IS_CONTROL else "a")})
        action = {"request_id": "second", "kind": "mark_read", "writes": build_writes("a")}
        start = time.monotonic()
        status, _ = cluster.try_call(household, "action/submit", {"action": action}, timeout_s=TIMEOUT_S)
        duration_s = time.monotonic() - start
        put_status, _ = cluster.try_call(household, "put", {"key": "note", "value": "text"}, timeout_s=20)
        return (
            status in (200, 400) and put_status == 200,
            f"an answer within {TIMEOUT_S} s, and then a successful put",
            f"status {status} after {duration_s:.1f} s, and then put status {put_status} (0 is a timeout)",
        )


run_main(test)
