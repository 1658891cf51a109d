# Known issue, rank 3: Local actions stop after 10,000 offline commits.
# Needs 2 cores for 210 s.
"""An offline hub runs 10,100 `local` actions, which is three a minute for 56 hours. Each meets its contract, and
must commit.

With `--control` the hub synchronizes after 5,000.
"""

from common import IS_CONTROL, Cluster, Violation, run_script

ACTION_COUNT = 10_100


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    hub = cluster.join_device(cluster.create_household(), "hub")
    hub.set_policy({"kinds": {"switch_light": {"consistency": "local"}}})
    hub.start_daemon("--offline")
    for index in range(ACTION_COUNT):
        if IS_CONTROL and index == 5000:
            hub.stop_daemon()
            hub.run("sync")
            hub.start_daemon("--offline")
        status = hub.call_daemon("action/submit", action={"request_id": f"light-{index}", "kind": "switch_light"})
        if status["state"] != "committed":
            raise Violation(
                f"expected {ACTION_COUNT} commits, got {status['state']} ({status['reason']}) after {index}"
            )


run_script(run_scenario)
