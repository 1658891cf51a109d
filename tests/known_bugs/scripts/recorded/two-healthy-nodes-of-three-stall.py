# Known issue, rank 2: Two healthy nodes of three stall until `confirm-disk`.
# Not strict: it depends on timing.
# Needs 2 cores for 90 s.
"""Node 1 of three pauses for 4 s, node 2 dies, and node 1 resumes. Nodes 1 and 3 have their own disks and have never
restarted, so they are a majority and must commit.

With `--control` node 1 does not pause.
"""

import signal
import time

from common import IS_CONTROL, Cluster, Violation, run_script


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    laptop = cluster.join_device(household, "laptop")
    if not IS_CONTROL:
        cluster.processes[1].send_signal(signal.SIGSTOP)
    time.sleep(4)
    cluster.stop_node(2)
    cluster.processes[1].send_signal(signal.SIGCONT)
    status = laptop.submit_action({"request_id": "trip", "kind": "book_flight"}, "--timeout", 45)
    if status["state"] != "committed":
        confirmations = [cluster.try_run("cluster", "confirm-disk", "--node", node).exit_code for node in (1, 3)]
        laptop.try_run("sync", "--timeout", 15)
        state, stalled = laptop.run("action", "status", "trip")["state"], cluster.get_status().get("stalled_shards")
        raise Violation(
            f"expected a commit within 45 s, got {status['state']}; "
            f"after confirm-disk (exits {confirmations}) {state}, "
            f"with the stalled shards {stalled}"
        )


run_script(run_scenario)
