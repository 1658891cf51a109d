"""`restore --household` gives the external id to a deleted household, so the next creation makes a second live one.

Trigger: one of the id's directory shards is stalled while an earlier household with the id is deleted and its successor
is created. In the control no shard is stalled.
"""

import time

from common import IS_CONTROL, Cluster, check_equal, get_shard, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=6, shard_count=8)
    stopped_nodes, voters = cluster.find_nodes_of_data_quorum(), cluster.list_voters()
    for index in range(100):
        external_id = f"customer-{index}"
        first = cluster.create_household("--external-id", external_id)
        if not voters[get_shard(first)].issuperset(stopped_nodes):
            break
    time.sleep(1)
    for node in [] if IS_CONTROL else stopped_nodes:
        cluster.stop_node(node)
    time.sleep(2)
    cluster.run("household", "delete", "--household", first, "--yes")
    second = cluster.create_household("--external-id", external_id)
    time.sleep(20)
    for node in [] if IS_CONTROL else stopped_nodes:
        cluster.start_node(node)
    cluster.wait_until_healthy()
    require(cluster.create_household("--external-id", external_id) == second, "the id names the second household")

    cluster.run("cluster", "backup", "--location", cluster.create_location("backups"))
    cluster.run("household", "delete", "--household", second, "--yes")
    print("restore:", cluster.run("cluster", "restore", "--household", second))
    third = cluster.create_household("--external-id", external_id)
    reports = [cluster.run("household", "inspect", "--household", household) for household in sorted({second, third})]
    check_equal(
        [report["household"] for report in reports if report["external_id"] == external_id],
        [second],
        f"the live households with the external id {external_id}",
    )


run_script(run_scenario)
