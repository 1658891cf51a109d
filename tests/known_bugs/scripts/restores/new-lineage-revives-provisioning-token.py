"""0.4.0 revokes a provisioning token. `restore --new-lineage` from an outdated directory accepts it again.

The location is a complete copy of the archive, and lists only the later token. The control rotates with BINARY.
Needs HOMESTATE_0_4_0.
"""

import os
import shutil
import signal

from common import BINARY, IS_CONTROL, Cluster, check_equal, post_json, require, run_script


def get_creation_status(cluster, token):
    return post_json(f"http://127.0.0.1:{cluster.base_port + 1}/v1/admin/households", token, {"name": "example"})[0]


def run_scenario(root):
    cluster = Cluster(root, binary=BINARY if IS_CONTROL else os.environ["HOMESTATE_0_4_0"])
    location = cluster.create_location("backups")
    cluster.run("cluster", "rotate-token", "provisioning")
    cluster.run("cluster", "backup", "--location", location)
    shutil.copytree(cluster.directory, root / "offline-copy", ignore=shutil.ignore_patterns("data"))
    revoked_token = (cluster.directory / "provisioning.token").read_text().strip()
    cluster.run("cluster", "rotate-token", "provisioning")
    cluster.run("cluster", "rotate-token", "provisioning", "--finish")
    current_token = (cluster.directory / "provisioning.token").read_text().strip()

    cluster.stop_nodes(signal.SIGTERM)
    cluster.binary = BINARY
    cluster.start_nodes()
    cluster.run("cluster", "backup", "--location", location)
    statuses = [get_creation_status(cluster, token) for token in (revoked_token, current_token)]
    require(statuses == [401, 200], f"statuses before the restore: {statuses}")
    cluster.stop_nodes()
    shutil.copytree(location, root / "copy")

    cluster.directory = root / "offline-copy"
    cluster.replace_all_disks()
    options = ["--location", root / "copy", "--new-lineage", "--archive", cluster.create_location("new-archive")]
    result = cluster.try_run("cluster", "restore", *options)
    if result.exit_code != 0:
        require("token" in result.stderr, f"restore: {result}")
        return
    cluster.wait_until_healthy()
    check_equal(get_creation_status(cluster, revoked_token), 401, "the status of the revoked provisioning token")


run_script(run_scenario)
