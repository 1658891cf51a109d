"""`household export --at` answers with an earlier state for a time at which the archive was stopped.

Trigger: `stop-archive`, and a later backup that starts the archive again. The control leaves the stop out.
"""

import time

from common import IS_CONTROL, Cluster, check_equal, get_time_ms, require, run_script


def run_scenario(root):
    cluster = Cluster(root)
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.call_service(household, "put", key="rule", value="old")
    cluster.run("cluster", "backup", "--location", location)
    if not IS_CONTROL:
        cluster.run("cluster", "stop-archive")
    time.sleep(2)
    cluster.call_service(household, "put", key="rule", value="new")
    cluster.call_service(household, "put", key="memory", value="kept")
    time.sleep(2)
    time_ms = get_time_ms()
    time.sleep(2)
    cluster.run("cluster", "backup", "--location", location)
    exported = cluster.export_items(household, time_ms, "--with-deletions")
    require(exported is not None or not IS_CONTROL, "the export succeeded")
    if exported is not None:
        check_equal(exported, {"memory": "kept", "rule": "new"}, "the export, which exited 0")


run_script(run_scenario)
