"""The migration of a 0.1.0 store with unsent writes fails with free space for 1.3 copies of its whole directory.

Trigger: the store's writes are unsent. In the control they are synchronized first. Needs OLD_HOMESTATE.
The script mounts a tmpfs in a mount namespace of its own.
"""

import base64
import json
import os
import shutil

from common import BINARY, IS_CONTROL, Cluster, check_equal, mount_tmpfs, run_script


def run_scenario(root):
    disk = mount_tmpfs(root / "disk", "200m")
    cluster = Cluster(root, binary=os.environ["OLD_HOMESTATE"])
    cluster.root = disk
    phone = cluster.join_device(cluster.create_household(), "phone")
    lines = (
        json.dumps({"key": f"memory/{index}", "value": base64.b64encode(os.urandom(1000)).decode()})
        for index in range(10_000)
    )
    phone.run("import", "-", stdin="\n".join(lines))
    if IS_CONTROL:
        phone.run("sync")
    store_bytes = sum(path.stat().st_size for path in phone.directory.iterdir())
    with open(disk / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - int(store_bytes * 1.3))
    print(f"the store has {store_bytes} bytes, and {shutil.disk_usage(disk).free} bytes are free")
    phone.binary = BINARY
    check_equal(phone.try_run("get", "memory/0").parse_json().get("error"), None, "the error of the first read")


run_script(run_scenario)
