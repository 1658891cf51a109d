# Known issue, rank 3: A device that still runs 0.2.0 imports the output of `household export`. A key in conflict keeps
# the other writer's version, flagged.
"""A device of fd4c218 imports the output of `household export` with exit 0, and keeps the conflicting version that it
should undo. Needs FD4C218_HOMESTATE.

The control imports on a device of this release.
"""

import os
import time

from common import IS_CONTROL, Cluster, check_equal, get_time_ms, require, run_script


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    server_binary = cluster.binary
    cluster.binary = server_binary if IS_CONTROL else os.environ["FD4C218_HOMESTATE"]
    laptop = cluster.join_device(household, "laptop")
    cluster.binary = server_binary
    cluster.call_service(household, "put", key="rule", value="original")
    cluster.run("cluster", "backup", "--location", cluster.create_location("backups"))
    laptop.run("sync")
    time.sleep(1)
    time_ms = get_time_ms()
    time.sleep(1)
    laptop.run("put", "rule", "laptop")
    cluster.call_service(household, "put", key="rule", value="service")
    laptop.run("sync")

    export = cluster.try_run("household", "export", "--household", household, "--at", time_ms)
    require(export.exit_code == 0, f"export: {export}")
    if laptop.try_run("import", "-", stdin=export.stdout).exit_code == 0:
        check_equal(laptop.get_values("rule"), ["original"], "the versions after the import")


run_script(run_scenario)
