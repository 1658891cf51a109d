"""`restore --stalled-shards` drops a live, archived household that the surviving replica still lists as deleted.

Trigger: the surviving node was down while `cluster restore --household` brought the household back. In the control it
stops just after that command.
"""

import signal
import time

from common import IS_CONTROL, Cluster, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root)
    location, household = cluster.create_location("backups"), cluster.create_household()
    phone = cluster.join_device(household, "phone")
    cluster.call_service(household, "put", key="rule", value="old")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("household", "delete", "--household", household, "--yes")
    time.sleep(2)
    if not IS_CONTROL:
        cluster.stop_node(3, signal.SIGTERM)
    cluster.run("cluster", "restore", "--household", household)
    time.sleep(2)
    cluster.stop_node(3, signal.SIGTERM)
    phone.run("sync")
    cluster.call_service(household, "put", key="rule", value="new")
    print("backup:", cluster.run("cluster", "backup", "--location", location))

    cluster.lose_quorum()
    print("shard restore:", cluster.run("cluster", "restore", "--stalled-shards"))
    cluster.wait_until_healthy()
    print("the phone's sync:", phone.try_run("sync", "--timeout", 10))
    check_equal(cluster.get_values(household, "rule"), ["new"], "`rule` after the shard restore (None is status 404)")


run_script(run_scenario)
