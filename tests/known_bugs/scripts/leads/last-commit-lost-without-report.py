"""Damage to the last WAL commit after a power loss drops a saved write with no report.

The power loss is a SIGKILL, after which `store.lock` gets its earlier content unless strace saw a sync of it. In the
control it keeps its content."""

import os
import time

from common import IS_CONTROL, Cluster, call_daemon, check_equal, require, run_script, start_process


def run_scenario(root):
    cluster = Cluster(root)
    phone = cluster.join_device(cluster.create_household(), "phone")
    daemon, endpoint = phone.start_daemon("--offline")
    call_daemon(endpoint, "put", key="rule", value="allowed")
    lock_path, wal_path = phone.directory / "store.lock", phone.directory / "store.sqlite-wal"
    earlier_lock = lock_path.read_bytes()
    tracer = start_process(
        ["strace", "-qq", "-f", "-y", "-o", root / "syncs", "-e", "trace=fsync,fdatasync", "-p", daemon.pid]
    )
    time.sleep(2)
    earlier_wal = wal_path.read_bytes()
    call_daemon(endpoint, "put", key="rule", value="forbidden")
    daemon.kill()
    daemon.wait()
    tracer.wait(30)
    syncs = (root / "syncs").read_text()
    require("store.sqlite-wal" in syncs, "strace saw the WAL's sync")
    if not IS_CONTROL and "store.lock" not in syncs:
        lock_path.write_bytes(earlier_lock)
    wal = bytearray(wal_path.read_bytes())
    commit_offset = len(os.path.commonprefix([earlier_wal, bytes(wal)]))
    wal[commit_offset + 100] ^= 1
    wal_path.write_bytes(wal)

    results = [phone.try_run(*arguments) for arguments in (["verify"], ["sync"])]
    print("verify and sync:", results)
    if all(result.exit_code == 0 for result in results):
        check_equal(phone.get_values("rule"), ["forbidden"], "`rule` after a `verify` and a `sync` that exited 0")


run_script(run_scenario)
