"""`household delete` discards the confirmed writes that are not archived yet, so `restore --household` lacks them.

Trigger: the deletion follows the last put at once. In the control it follows after 3 s. There is no fault.
"""

import time

from common import IS_CONTROL, Cluster, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root)
    location, households = cluster.create_location("backups"), [cluster.create_household() for _ in range(5)]
    cluster.run("cluster", "backup", "--location", location)
    values = []
    for household in households:
        cluster.call_service(household, "put", key="rule", value="old")
        time.sleep(2)
        cluster.call_service(household, "put", key="other", value="value")
        time.sleep(0.1)
        cluster.call_service(household, "put", key="rule", value="new")
        time.sleep(3 if IS_CONTROL else 0)
        cluster.run("household", "delete", "--household", household, "--yes")
    time.sleep(3)
    for household in households:
        cluster.run("cluster", "restore", "--household", household)
        values += cluster.get_values(household, "rule")
    check_equal(values, ["new"] * len(households), "`rule` in each restored household")


run_script(run_scenario)
