# Known issue, rank 3: A put during a running export conflicts with the next put.
# Not strict: it depends on timing.
"""A command's put during a running export is not recorded as the commands' own write."""

import json
import subprocess

from common import BINARY, IS_CONTROL, Cluster, check_equal, require, run_script, start_process


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    device = cluster.join_device(cluster.create_household(), "laptop")
    # The export must exceed the buffers of the pipe and the socket.
    lines = (json.dumps({"key": f"note/{index:04d}", "value": "x" * 20_000}) + "\n" for index in range(1500))
    device.run("import", "-", stdin="".join(lines))
    device.start_daemon("--offline")
    export = start_process([BINARY, "export", "--dir", device.directory], env=device.env, stdout=subprocess.PIPE)
    key = json.loads(export.stdout.readline())["key"]
    if IS_CONTROL:
        export.stdout.read()
    device.run("put", key, "first")
    export.stdout.read()
    require(export.wait() == 0, "the export has failed")
    device.run("put", key, "second")
    check_equal(device.get_values(key), ["second"], "values after the only writer's puts")


run_script(run_scenario)
