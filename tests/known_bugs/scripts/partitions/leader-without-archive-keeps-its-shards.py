# Known issue, rank 3: A node that alone cannot reach S3 keeps its leaderships, and the cluster says `healthy`.
# Not strict: it depends on timing.
# Needs 2 cores for 60 s.
"""One node of three cannot reach the S3 store. The other two can, and all nodes reach each other.

Within 30 s every shard must confirm the service's writes again, or `cluster status` must at least not say `healthy`.
"""

from common import IS_CONTROL, STORE, Cluster, ObjectStore, Violation, poll_until, run_script


def run_scenario(root, network):
    store = ObjectStore()
    cluster = Cluster(root, network, shard_count=3).start_nodes()
    households = [cluster.create_household(shard) for shard in range(3)]
    cluster.run("cluster", "backup", "--location", store.location)
    if not IS_CONTROL:
        network.partition_hosts([2], [STORE])

    def list_statuses():
        return sorted(
            cluster.try_call_service(household, "put", key="note", value="x", overwrite=True)[0]
            for household in households
        )

    if not poll_until(lambda: list_statuses() == [200] * 3, 30) and cluster.get_status()["healthy"]:
        raise Violation(f"after 30 s a put in each shard gets {list_statuses()}, and cluster status says healthy")


run_script(run_scenario)
