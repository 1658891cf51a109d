# Known issue, rank 2: A drill at a second location's path, a dismissed attempt or a replaced cluster leaves the record
# of a restore at another location. If the named location is unreadable, that fences the running cluster until
# `move-archive`.
"""A drill restores from a copy of the second location, without `archive.json`, as documented. Its hosts have the copy
at the original's path, and do not reach the archive. They reach a third location, and the record that the drill writes
there fences the running cluster, for which the second location is an empty mount point.

In the control the copy has another path.
"""

import shutil

from common import BINARY, IS_CONTROL, Cluster, SetupError, check_equal, run_script, wait_until


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    archive, second, third, empty = map(cluster.create_location, ("archive", "second", "third", "empty"))
    for location in (archive, third, second):
        cluster.run("cluster", "backup", "--location", location)
    copy = shutil.copytree(second, root / "copy")
    location = copy if IS_CONTROL else second
    second.rename(root / "unmounted")
    second.mkdir()

    drill = Cluster(root, "drill", 22000)
    drill.stop_nodes()
    drill.binary = root / "run-on-drill-host"
    command = f'mount --bind {copy} {location} && mount --bind {empty} {archive} && exec {BINARY} "$@"'
    drill.binary.write_text(f"#!/bin/sh\nexec unshare --mount sh -c '{command}' sh \"$@\"\n")
    drill.binary.chmod(0o700)
    drill.start_nodes()
    print("the drill's restore:", drill.try_run("cluster", "restore", "--location", location))

    def is_fenced():
        return "has replaced this cluster" in cluster.try_run("cluster", "backup", "--location", archive).stdout

    try:
        wait_until(is_fenced, 15, "a refused backup")
    except SetupError as error:
        print(error)
    status, body = cluster.try_call_service(household, "put", key="rule", value="confirmed")
    check_equal(status, 200, f"the status of a put after a drill ({body})")


run_script(run_scenario)
