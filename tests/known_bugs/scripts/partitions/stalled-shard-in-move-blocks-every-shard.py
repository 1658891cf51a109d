# Known issue, rank 3: One shard that is cut off during `move-archive` stops the service's writes in every shard.
# Needs 3 cores for 90 s.
"""Nodes 4 and 5, which have the quorum of shard 1, are cut off from the others when `move-archive` closes the old
location.

Shard 0 has all its replicas, the metadata group and the store, so it must confirm writes again. In the control, the
partition begins after the move.
"""

from common import IS_CONTROL, Cluster, ObjectStore, Violation, get_address, poll_until, require, run_script


def run_scenario(root, network):
    store = ObjectStore()
    cluster = Cluster(root, network, zones="abcde", shard_count=2).start_nodes()
    cluster.pin_shard(0, [1, 2, 3])
    cluster.pin_shard(1, [4, 5, 3])
    household = cluster.create_household(0)
    cluster.run("cluster", "backup", "--location", store.location)

    def cut_at_register_write(method, key, headers):
        if method == "PUT" and key.startswith("production/") and "/register/" in key and not network.cuts:
            network.partition_hosts([4, 5], [1, 2, 3])

    if not IS_CONTROL:
        store.intercept = cut_at_register_write
    address = f"{get_address(1)}:7401"
    print(
        "move-archive:",
        cluster.try_run("cluster", "move-archive", "--location", "s3://bucket/moved", "--api-address", address),
    )
    if IS_CONTROL:
        network.partition_hosts([4, 5], [1, 2, 3])
    require(network.cuts, "the partition has begun")

    def put_item():
        return cluster.try_call_service(household, "put", node=1, key="note", value="x", overwrite=True)

    if not poll_until(lambda: put_item()[0] == 200, 30):
        raise Violation(f"30 s after the command, a put in the healthy shard 0 gets {put_item()}")


run_script(run_scenario)
