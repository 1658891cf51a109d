"""`verify-backup` accepts a rolled-back archive if `--location` has a trailing slash.

The location returns to a read-only snapshot, so no node can record the gap. Trigger: the slash. In the control the
location is spelled as in `cluster backup`. The script mounts a tmpfs in a mount namespace of its own.
"""

import shutil
import subprocess
import time

from common import IS_CONTROL, MOUNTS, Cluster, check_equal, mount_tmpfs, run_script


def run_scenario(root):
    snapshot = mount_tmpfs(root / "snapshot", "8m")
    cluster = Cluster(root)
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.run("cluster", "backup", "--location", location)
    cluster.call_service(household, "put", key="rule", value="old")
    time.sleep(3)
    shutil.copytree(location, snapshot, dirs_exist_ok=True)
    cluster.call_service(household, "put", key="rule", value="new")
    time.sleep(5)

    subprocess.run(["mount", "-o", "remount,ro", snapshot], check=True)
    subprocess.run(["mount", "--bind", snapshot, location], check=True)
    MOUNTS.append(location)
    time.sleep(10)
    result = cluster.try_run("cluster", "verify-backup", "--location", location if IS_CONTROL else f"{location}/")
    print("verify-backup:", result)
    check_equal(result.exit_code, 1, "the exit code of `verify-backup` for an archive that has lost an archived put")


run_script(run_scenario)
