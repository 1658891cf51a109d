"""After the upgrade, `household export --at` refuses a time between a backup of fd4c218 and the next write.

No fault and no leader change precede that write. The control leaves the upgrade out.
"""

import os
import signal
import time

from common import BINARY, IS_CONTROL, Cluster, check_equal, get_time_ms, run_script, wait_until


def run_scenario(root):
    cluster = Cluster(root, shard_count=3, binary=os.environ["FD4C218_HOMESTATE"])
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.call_service(household, "put", key="rule", value="old")
    # Lets the leaders spread over the nodes.
    time.sleep(5)
    cluster.run("cluster", "backup", "--location", location)
    time.sleep(2)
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
