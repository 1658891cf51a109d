"""An archived household is damaged on every replica. `backup --full` then misses its whole shard, although the earlier
backup and the archive still restore it. The control has no damage."""

import signal

from common import IS_CONTROL, Cluster, check_equal, run_script, wait_until


def run_scenario(root):
    cluster = Cluster(root, shard_count=2)
    households = (household for household in iter(cluster.create_household, None) if household.startswith("1-"))
    damaged, intact = next(households), next(households)
    for household in (damaged, intact):
        cluster.call_service(household, "put", key="rule", value="v" * 100)
    location = cluster.create_location("backups")
    cluster.run("cluster", "backup", "--location", location)
    cluster.stop_nodes(signal.SIGTERM)
    for node in cluster.node_ids:
        directory = cluster.get_node_directory(node) / "data/storage/households"
        for path in [] if IS_CONTROL else directory.glob(f"{damaged}*/*.log"):
            content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)
        cluster.start_node(node)
    wait_until(lambda: cluster.try_run("cluster", "status").exit_code == 0, 60, "a leader for each shard")
    backup = cluster.try_run("cluster", "backup", "--location", location, "--full").parse_json()
    check_equal(backup["missed_shards"], [], "missed_shards")


run_script(run_scenario)
