"""A `stop-archive` that fails leaves the archive running, but marked as stopped for every later backup.

Trigger: `stop-archive` while two nodes are down. The control leaves the command out.
"""

import time

from common import IS_CONTROL, Cluster, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root)
    location, household = cluster.create_location("backups"), cluster.create_household()
    # This device has no session after the first backup, so it is not active.
    cluster.join_device(household, "unused-watch")
    cluster.run("cluster", "backup", "--location", location)
    for node in (1, 2):
        cluster.stop_node(node)
    time.sleep(2)
    if not IS_CONTROL:
        print("stop-archive:", cluster.try_run("cluster", "stop-archive"))
        time.sleep(12)
    for node in (1, 2):
        cluster.start_node(node)
    cluster.wait_until_healthy()
    print("show-archive:", cluster.run("cluster", "show-archive"))
    print("backup:", cluster.run("cluster", "backup", "--full", "--keep", 1, "--location", location))
    cluster.replace_all_disks()
    snapshot_count = cluster.run("cluster", "restore", "--location", location)["snapshot_count"]
    result = cluster.call_service(household, "action/submit", action={"request_id": "a", "kind": "pay"}, timeout_s=3)
    check_equal(
        {"snapshot_count": snapshot_count, "action": result["state"]},
        {"snapshot_count": 0, "action": "committed"},
        "after a restore from a complete archive",
    )


run_script(run_scenario)
