"""A household has a write that the archive lacks, and is then damaged on every replica. `backup --full` misses its
shard. In the control that write is archived."""

import signal

from common import IS_CONTROL, Cluster, check_equal, run_script, wait_until


def run_scenario(root):
    cluster = Cluster(root, shard_count=2)
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.run("cluster", "backup", "--location", location)
    directory = location if IS_CONTROL else location.rename(root / "unmounted")
    cluster.call_service(household, "put", key="memory", value=str(3**8000))
    cluster.wait_until_healthy()
    cluster.stop_nodes(signal.SIGTERM)
    directory.rename(location)
    for node in cluster.node_ids:
        for path in cluster.get_node_directory(node).glob(f"data/storage/households/{household}*/*.log"):
            content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)
        cluster.start_node(node)
    wait_until(lambda: cluster.try_run("cluster", "status").exit_code == 0, 60, "a leader for each shard")
    backup = cluster.try_run("cluster", "backup", "--location", location, "--full").parse_json()
    check_equal(backup["missed_shards"], [], "missed_shards")


run_script(run_scenario)
