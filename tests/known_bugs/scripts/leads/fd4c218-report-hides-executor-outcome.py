# Known issue, rank 2: 0.2.0 applies a report that agrees with an executor's `failed`. That hides the outcome's origin,
# so an offline report of `succeeded` replaces it and is charged.
"""After fd4c218 has added a result to an executor's `failed`, an offline report of `succeeded` replaces that outcome.

In the control this release adds the result. Needs FD4C218_HOMESTATE.
"""

import os

from common import IS_CONTROL, Cluster, call_daemon, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    phone = cluster.join_device(household, "phone")
    if not IS_CONTROL:
        cluster.binary = os.environ["FD4C218_HOMESTATE"]
    hub = cluster.join_device(household, "hub")
    sync = f"XDG_STATE_HOME={phone.env['XDG_STATE_HOME']} {phone.binary} sync --dir {phone.directory} >&2"
    handler = ("--exec", f"{sync} && exit 10")
    action = {"request_id": "trip", "kind": "book", "executor": "device"}
    require(hub.submit_action(action, *handler)["outcome"] == "failed", "the executor's outcome")
    hub.run("action", "report", "trip", "--outcome", "failed", "--result", '"sold out"')
    hub.run("sync")
    daemon, endpoint = phone.start_daemon("--offline")
    call_daemon(endpoint, "action/report", request_id="trip", report={"outcome": "succeeded"})
    daemon.terminate()
    daemon.wait()
    phone.run("sync")
    check_equal(cluster.call_service(household, "action/status", request_id="trip")["outcome"], "failed", "outcome")


run_script(run_scenario)
