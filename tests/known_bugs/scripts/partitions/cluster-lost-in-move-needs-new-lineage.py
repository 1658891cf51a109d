# Known issue, rank 3: If every disk is lost while `move-archive` uploads to the new location, the restore needs
# `--new-lineage`, although nothing is missing.
"""The old location is closed, and the new one is not active yet. In the control the move completes."""

import shutil

from common import IS_CONTROL, Cluster, ObjectStore, Violation, require, run_script, wait_until

NEW_LOCATION = "s3://bucket/moved"


def run_scenario(root, network):
    store = ObjectStore()
    cluster = Cluster(root, network).start_nodes()
    household = cluster.create_household()
    cluster.run("cluster", "backup", "--location", store.location)
    require(cluster.try_call_service(household, "put", key="note", value="x")[0] == 200, "the put has failed")

    def kill_nodes():
        while cluster.processes:
            process = cluster.processes.popitem()[1]
            process.kill()
            process.wait()

    def kill_at_activation(method, key, headers):
        is_activation = method == "PUT" and key.startswith("moved/") and key.endswith(f"/register/{2:016x}")
        if is_activation:
            kill_nodes()
        return (503, "SlowDown") if is_activation else None

    if not IS_CONTROL:
        store.intercept = kill_at_activation
    result = cluster.try_run("cluster", "move-archive", "--location", NEW_LOCATION)
    require((result.exit_code == 0) == IS_CONTROL == bool(cluster.processes), f"move-archive: {result}")
    kill_nodes()
    store.intercept = lambda method, key, headers: None
    for node in cluster.node_ids:
        shutil.rmtree(cluster.get_node_directory(node) / "data")
        cluster.start_node(node)
    wait_until(lambda: sum(node["up"] for node in cluster.get_status().get("nodes", [])) == 3, 60, "three nodes")

    refusals = []
    for location in (NEW_LOCATION, store.location):
        result = cluster.try_run("cluster", "restore", "--location", location)
        if result.exit_code == 0:
            status, body = cluster.try_call_service(household, "get", key="note")
            require(status == 200 and body["versions"][0]["value"] == "x", f"the restored item: {status} {body}")
            return
        require("--new-lineage" in repr(result), f"restore: {result}")
        refusals.append(result)
    raise Violation(f"both locations are refused: {refusals}")


run_script(run_scenario)
