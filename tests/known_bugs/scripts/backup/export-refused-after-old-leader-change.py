# Known issue, rank 3: After the upgrade, `household export --at` refuses a time before the first write of a new 0.2.0
# leader.
"""After the upgrade, `household export --at` refuses a time before the first write of a restarted fd4c218 node.

Nothing was unarchived at the restart. The control leaves the upgrade out.
"""

import os
import signal
import time

from common import BINARY, IS_CONTROL, Cluster, check_equal, get_time_ms, run_script, wait_until


def run_scenario(root):
    cluster = Cluster(root, binary=os.environ["FD4C218_HOMESTATE"])
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.run("cluster", "backup", "--location", location)
    cluster.call_service(household, "put", key="rule", value="old")
    wait_until(lambda: cluster.export_items(household, get_time_ms()) == {"rule": "old"}, 30, "the archived write")
    # Lets the leader replicate its progress.
    time.sleep(3)
    cluster.stop_nodes(signal.SIGTERM)
    cluster.start_nodes()
    # The archive's writer then drops the time at which the leader loaded the household.
    cluster.get_values(household, "rule")
    time.sleep(5)
    time_ms = get_time_ms()
    time.sleep(2)
    cluster.call_service(household, "put", key="rule", value="mistake")
    wait_until(lambda: cluster.export_items(household, get_time_ms()) == {"rule": "mistake"}, 30, "the archived write")
    cluster.stop_nodes(signal.SIGTERM)
    if not IS_CONTROL:
        cluster.binary = BINARY
    cluster.start_nodes()
    check_equal(cluster.export_items(household, time_ms), {"rule": "old"}, "the export")


run_script(run_scenario)
