"""Node 3 is down during the cluster's first backup. Nodes 1 and 2 lose their disks later, and node 3 returns.
`restore --stalled-shards --location` must restore the archived write. In the control node 3 stops after that backup."""

from common import IS_CONTROL, Cluster, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root)
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.call_service(household, "put", key="rule", value="old")
    if IS_CONTROL:
        cluster.run("cluster", "backup", "--location", location)
    cluster.wait_until_healthy()
    cluster.stop_node(3)
    cluster.call_service(household, "put", key="rule", value="new", request_id="new")
    cluster.run("cluster", "backup", "--location", location)
    cluster.lose_quorum()
    for _ in range(2):
        result = cluster.try_run("cluster", "restore", "--stalled-shards", "--location", location)
        print("with --location:", result)
    if result.exit_code != 0:
        print("without --location:", cluster.try_run("cluster", "restore", "--stalled-shards"))
    check_equal((result.exit_code, cluster.get_values(household, "rule")), (0, ["new"]), "exit code and rule")


run_script(run_scenario)
