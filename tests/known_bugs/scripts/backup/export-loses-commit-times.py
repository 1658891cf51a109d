"""`household export --at` omits writes that were committed before the time, if their segment was written late.

Trigger: the location is unavailable for a few seconds. One household then has more than 63 commits, and for the other
the leader restarts. The control leaves the outage out.
"""

import contextlib
import signal
import time

from common import IS_CONTROL, Cluster, check_equal, get_time_ms, run_script, wait_until


@contextlib.contextmanager
def interrupt_location(location):
    if IS_CONTROL:
        yield
        return
    hidden = location.rename(location.with_suffix(".unmounted"))
    location.touch()
    yield
    location.unlink()
    hidden.rename(location)


def write_values(cluster, household, write_count):
    """Returns a time 2 s after the last of the writes, and 2 s before one more."""
    cluster.call_service(household, "put", key="counter", value="0")
    time.sleep(2)
    for index in range(1, write_count + 1):
        cluster.call_service(household, "put", key="counter", value=str(index))
    time.sleep(2)
    time_ms = get_time_ms()
    time.sleep(2)
    cluster.call_service(household, "put", key="counter", value="later")
    return time_ms


def run_scenario(root):
    cluster = Cluster(root)
    location = cluster.create_location("backups")
    busy_household, quiet_household = cluster.create_household(), cluster.create_household()
    cluster.run("cluster", "backup", "--location", location)
    with interrupt_location(location):
        busy_time_ms = write_values(cluster, busy_household, 100)
    busy_export = wait_for_export(cluster, busy_household, busy_time_ms)
    with interrupt_location(location):
        quiet_time_ms = write_values(cluster, quiet_household, 1)
        leader = cluster.run("household", "inspect", "--household", quiet_household)["leader"]
        cluster.stop_node(leader, signal.SIGTERM)
        cluster.start_node(leader)
        cluster.wait_until_healthy()
    quiet_export = wait_for_export(cluster, quiet_household, quiet_time_ms)
    print("verify-backup:", cluster.run("cluster", "verify-backup", "--location", location))
    expected = [{"counter": "100"}, {"counter": "1"}]
    # A refusal (None) is correct too.
    actual = [
        other if export is None else export
        for export, other in zip([busy_export, quiet_export], expected, strict=False)
    ]
    check_equal(actual, expected, "the exports after [100 commits, a leader restart], which exited 0")


def wait_for_export(cluster, household, time_ms):
    def is_archived():
        return cluster.export_items(household, get_time_ms()) == {"counter": "later"}

    wait_until(is_archived, 60, "the archive has the last write")
    return cluster.export_items(household, time_ms)


run_script(run_scenario)
