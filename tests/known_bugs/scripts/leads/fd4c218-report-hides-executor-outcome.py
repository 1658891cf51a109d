"""0.2.0 adds a result to an executor's `failed`, which hides the outcome's origin. After the upgrade, an offline report
of `succeeded` makes the outcome `unknown` until the next report. Needs FD4C218_HOMESTATE.
"""

import os

from common import BINARY, Cluster, call_daemon, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1, binary=os.environ["FD4C218_HOMESTATE"])
    household = cluster.create_household()
    phone, hub = [cluster.join_device(household, name) for name in ("phone", "hub")]
    sync = f"XDG_STATE_HOME={phone.env['XDG_STATE_HOME']} {phone.binary} sync --dir {phone.directory} >&2"
    handler = ("--exec", f"{sync} && exit 10")
    action = {"request_id": "trip", "kind": "book", "executor": "device"}
    require(hub.submit_action(action, *handler)["outcome"] == "failed", "the executor's outcome")
    hub.run("action", "report", "trip", "--outcome", "failed", "--result", '"sold out"')
    hub.run("sync")
    cluster.stop_nodes()
    cluster.binary = hub.binary = phone.binary = BINARY
    cluster.start_nodes()
    daemon, endpoint = phone.start_daemon("--offline")
    call_daemon(endpoint, "action/report", request_id="trip", report={"outcome": "succeeded"})
    daemon.terminate()
    daemon.wait()
    phone.run("sync")
    status = cluster.call_service(household, "action/status", request_id="trip")
    check_equal((status["outcome"], status["reason"]), ("unknown", "conflict"), "the contradicted outcome")
    phone.run("action", "report", "trip", "--outcome", "failed")
    phone.run("sync")
    check_equal(cluster.call_service(household, "action/status", request_id="trip")["outcome"], "failed", "outcome")


run_script(run_scenario)
