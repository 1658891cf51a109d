"""0.4.0 finishes a rotation. A restore with files from between its two commands accepts the revoked token again.

The control rotates with BINARY, and the restore then refuses the same files. API=admin selects the admin token.
Needs HOMESTATE_0_4_0.
"""

import os
import shutil
import signal

from common import BINARY, IS_CONTROL, Cluster, check_equal, post_json, require, run_script

API = os.environ.get("API", "service")


def get_token_status(cluster, household, token):
    url = f"http://127.0.0.1:{cluster.base_port + 1}/v1"
    if API == "admin":
        return post_json(f"{url}/admin/households/{household}/invites", token, {"member": "m", "role": "owner"})[0]
    return post_json(f"{url}/households/{household}/get", token, {"key": "secret"})[0]


def run_scenario(root):
    cluster = Cluster(root, binary=BINARY if IS_CONTROL else os.environ["HOMESTATE_0_4_0"])
    household, location = cluster.create_household(), cluster.create_location("backups")
    cluster.run("cluster", "backup", "--location", location)
    cluster.call_service(household, "put", key="secret", value="private")
    revoked_token = (cluster.directory / f"{API}.token").read_text().strip()
    cluster.run("cluster", "rotate-token", API)
    shutil.copytree(cluster.directory, root / "offline-copy", ignore=shutil.ignore_patterns("data"))
    cluster.run("cluster", "rotate-token", API, "--finish")

    cluster.stop_nodes(signal.SIGTERM)
    cluster.binary = BINARY
    cluster.start_nodes()
    cluster.run("cluster", "backup", "--location", location)
    require(get_token_status(cluster, household, revoked_token) == 401, "the token is not revoked before the restore")

    cluster.stop_nodes()
    cluster.directory = root / "offline-copy"
    cluster.replace_all_disks()
    result = cluster.try_run("cluster", "restore", "--location", location)
    if result.exit_code != 0:
        print(result)
        require("token" in result.stderr, f"restore: {result}")
        return
    cluster.wait_until_healthy()
    check_equal(get_token_status(cluster, household, revoked_token), 401, f"the status of the revoked {API} token")


run_script(run_scenario)
