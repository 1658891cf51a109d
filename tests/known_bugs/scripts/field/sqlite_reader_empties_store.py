"""After the daemon was killed, an ordinary SQLite client runs one SELECT on store.sqlite. --control omits the
SELECT."""

import contextlib
import sqlite3

from common import IS_CONTROL, Cluster, kill_process, run_test


def test(root):
    cluster = Cluster(root).start()
    device = cluster.join_device(cluster.create_household(), "laptop")
    device.run("put", "synced", "1")
    device.run("sync")
    device.start_daemon("--offline")
    device.run("put", "unsent", "2")
    kill_process(device.daemon)
    if not IS_CONTROL:
        with contextlib.closing(sqlite3.connect(device.directory / "store.sqlite")) as connection:
            with contextlib.suppress(sqlite3.DatabaseError):
                connection.execute("SELECT count(*) FROM sqlite_master").fetchall()
    results = [device.try_run("get", "synced"), device.try_run("get", "unsent"), device.try_run("put", "later", "3")]
    exit_codes = [result[0] for result in results]
    return exit_codes == [
        0,
        0,
        0,
    ], f"expected two gets and a put to work offline; got exits {exit_codes}: {results[-1][1]}"


run_test(test)
