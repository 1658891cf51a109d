"""A replay copies every archived write to the node's disk, overwritten ones too. So the export of one value of 512 KiB
fails on a disk with 96 MiB free. The control takes a backup first, which leaves nothing to replay.
"""

import base64
import os
import shutil
import time

from common import IS_CONTROL, Cluster, Violation, get_time_ms, mount_tmpfs, require, run_script


def run_scenario(root):
    disk = mount_tmpfs(root / "disk", "1g")
    cluster, location = Cluster(disk, node_count=1), root / "backups"
    location.mkdir()
    household = cluster.create_household()
    cluster.run("cluster", "backup", "--location", location)
    for _ in range(400):
        cluster.call_service(household, "put", key="rule", value=base64.b64encode(os.urandom(384 << 10)).decode())
        time.sleep(0.05)
    time.sleep(5)
    if IS_CONTROL:
        cluster.run("cluster", "backup", "--location", location)
    with open(disk / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - (96 << 20))
    result = cluster.try_run("household", "export", "--household", household, "--at", get_time_ms())
    if "No space left" in result.stdout + result.stderr:
        raise Violation(f"the export filled the disk: {result}")
    require(result.exit_code == 0, f"the export: {result}")


run_script(run_scenario)
