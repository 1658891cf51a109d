# Known issue, rank 3: A drill reaches the running cluster's archive, and has its copy of a second location at the
# original's path. Its restore is refused.
"""A drill restores from a copy of the second location, without `archive.json`, as documented. Its hosts have the
copy at the original's path, and reach the archive. The restore is refused, with the advice to do what was done.

In the control the copy has another path.
"""

import shutil

from common import BINARY, IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root)
    cluster.create_household()
    archive, second = cluster.create_location("archive"), cluster.create_location("second")
    for location in (archive, second):
        cluster.run("cluster", "backup", "--location", location)
    copy = shutil.copytree(second, root / "copy")
    location = copy if IS_CONTROL else second

    drill = Cluster(root, "drill", 22000)
    drill.stop_nodes()
    drill.binary = root / "run-on-drill-host"
    command = f'mount --bind {copy} {location} && exec {BINARY} "$@"'
    drill.binary.write_text(f"#!/bin/sh\nexec unshare --mount sh -c '{command}' sh \"$@\"\n")
    drill.binary.chmod(0o700)
    drill.start_nodes()
    result = drill.try_run("cluster", "restore", "--location", location)
    print("the drill's restore:", result)
    require(result.exit_code == 0 or "is running, and archives to" in result.stdout, "the restore has no other error")
    check_equal(result.exit_code, 0, "the exit code of the drill's restore")


run_script(run_scenario)
