# Known issue, rank 1: An embedded TypeScript device or a binding's `call` overwrites, unread and without a conflict,
# a value that another local writer of its store wrote under 0.4.0.
"""The put must throw `conflict`. The control's command is of this build. Needs HOMESTATE_0_4_0."""

import os
import signal

from common import BINARY, IS_CONTROL, Cluster, Violation, run_node, run_script

PROGRAM = """
const result = await device.put("rule/red-eye", "allowed").then(() => "saved", (error) => error.code);
"""


def put_after_upgrade(root):
    cluster = Cluster(root, node_count=1, binary=BINARY if IS_CONTROL else os.environ["HOMESTATE_0_4_0"])
    laptop = cluster.join_device(cluster.create_household(), "laptop")
    laptop.run("put", "rule/red-eye", "never")
    laptop.run("sync")
    cluster.stop_nodes(signal.SIGTERM)
    cluster.binary = laptop.binary = BINARY
    cluster.start_nodes()
    laptop.run("sync")
    result, values = run_node(PROGRAM, laptop), laptop.get_values("rule/red-eye")
    if "never" not in values:
        raise Violation(f"expected `conflict` and the command's value 'never', got {result!r} and {values}")


run_script(put_after_upgrade)
