# Known issue, rank 3: The archive's location returns to an earlier state while writes continue. The nodes may log no
# error, although `verify-backup` fails.
"""The archive's location returns to an earlier state while a household is written. No node logs the loss.

In the control no write follows the rollback.
"""

import shutil
import time

from common import IS_CONTROL, Cluster, check_equal, require, run_script

TIMEOUT_S = 15


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    location = cluster.create_location("backups")
    cluster.run("cluster", "backup", "--location", location)

    def write_items():
        for index in range(3):
            cluster.call_service(household, "put", key="note", value=str(index))

    def is_loss_logged():
        paths = [cluster.get_node_directory(node) / "node.log" for node in cluster.node_ids]
        return any("the archive has lost objects" in path.read_text() for path in paths)

    write_items()
    time.sleep(1)
    shutil.copytree(location, root / "earlier")
    write_items()
    location.rename(root / "later")
    (root / "earlier").rename(location)
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline and not is_loss_logged():
        if not IS_CONTROL:
            write_items()
        time.sleep(0.2)
    is_logged = is_loss_logged()
    require(cluster.try_run("cluster", "verify-backup", "--location", location).exit_code == 1, "segments are lost")
    check_equal(is_logged, True, f"an error in a node's log within {TIMEOUT_S} s")


run_script(run_scenario)
