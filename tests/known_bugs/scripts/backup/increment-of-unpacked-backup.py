"""A backup of 0.2.0, which has one object per chunk, is the base of incremental backups and of a restore."""

import os
import signal
from pathlib import Path

from common import BINARY, Cluster, check_equal, run_script


def run_scenario(root: Path) -> None:
    cluster = Cluster(root, binary=os.environ["FD4C218_HOMESTATE"])
    location = cluster.create_location("backups")
    values = {cluster.create_household(): os.urandom(50_000).hex() for _ in range(4)}
    for household, value in values.items():
        cluster.call_service(household, "put", key="memory", value=value)
    cluster.run("cluster", "backup", "--location", location)
    cluster.stop_nodes(signal.SIGTERM)
    cluster.binary = BINARY
    cluster.start_nodes()
    changed_household, deleted_household = list(values)[:2]
    cluster.run("household", "delete", "--household", deleted_household, "--yes")
    del values[deleted_household]
    for rule in ("first", "second"):
        cluster.call_service(changed_household, "put", key="rule", value=rule)
        backup = cluster.run("cluster", "backup", "--location", location, "--keep", "1")
        check_equal(backup["uploaded_bytes"] < 40_000, True, f"the size of {backup}")
    cluster.replace_all_disks()
    check_equal(cluster.run("cluster", "restore", "--location", location)["restored_count"], 3, "restored_count")
    for household, value in values.items():
        check_equal(cluster.get_values(household, "memory") == [value], True, f"the value of {household}")
    check_equal(cluster.get_values(changed_household, "rule"), ["second"], "the rule")


run_script(run_scenario)
