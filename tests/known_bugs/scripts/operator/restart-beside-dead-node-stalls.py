# Known issue, rank 2: A restart beside a dead node stalls their shards until that returns or `confirm-disk` runs,
# because an old disk cannot be ruled out.
"""Node 3 is dead, and node 2 restarts with its own disk. Two of three replicas must accept a write. In the control
node 2 keeps running."""

from common import IS_CONTROL, Cluster, poll_until, run_test


def test_restart(root):
    cluster = Cluster(root).start_all()
    household = cluster.create_household()
    cluster.stop_node(3)
    if not IS_CONTROL:
        cluster.stop_node(2)
        cluster.start_node(2)
    if not poll_until(lambda: cluster.call_service(1, household, "put", {"key": "key", "value": 1})[0] == 200, 20):
        return f"expected a write within 20 s; got the stalled shards {cluster.get_status().get('stalled_shards')}"


run_test(test_restart)
