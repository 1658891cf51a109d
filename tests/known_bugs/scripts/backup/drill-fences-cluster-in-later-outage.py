# Known issue, rank 2: After a drill from a copy at the original's path, the running cluster restarts without its second
# location. It counts as replaced, and answers writes with 503.
"""A drill restores from a copy of the second location at the original's path, and reaches a third location but not the
archive. The cluster later restarts while its second location is unmounted, and is fenced.

In the control the copy has another path.
"""

import shutil

from common import BINARY, IS_CONTROL, Cluster, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    archive, second, third, empty = map(cluster.create_location, ("archive", "second", "third", "empty"))
    for location in (archive, third, second):
        cluster.run("cluster", "backup", "--location", location)
    copy = shutil.copytree(second, root / "copy")
    location = copy if IS_CONTROL else second

    drill = Cluster(root, "drill", 22000)
    drill.stop_nodes()
    drill.binary = root / "run-on-drill-host"
    command = f'mount --bind {copy} {location} && mount --bind {empty} {archive} && exec {BINARY} "$@"'
    drill.binary.write_text(f"#!/bin/sh\nexec unshare --mount sh -c '{command}' sh \"$@\"\n")
    drill.binary.chmod(0o700)
    drill.start_nodes()
    print("the drill's restore:", drill.try_run("cluster", "restore", "--location", location))

    drill.stop_nodes()
    cluster.call_service(household, "put", key="note", value="after the drill")

    cluster.stop_nodes()
    saved = second.rename(root / "unmounted")
    second.mkdir()
    cluster.start_nodes()
    print("backup to the third location:", cluster.try_run("cluster", "backup", "--location", third))
    second.rmdir()
    saved.rename(second)
    status, body = cluster.try_call_service(household, "put", key="rule", value="confirmed")
    check_equal(status, 200, f"the status of a put after a drill ({body})")


run_script(run_scenario)
