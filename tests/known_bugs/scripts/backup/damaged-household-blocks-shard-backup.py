"""One household is damaged on every replica. After `move-archive`, another household of its shard must have a backup
at the new location, and its webhook must be sent. The control has no damage."""

import signal
import time

from common import IS_CONTROL, Cluster, WebhookTarget, check_equal, run_script, wait_until


def run_scenario(root):
    target = WebhookTarget()
    cluster = Cluster(root, shard_count=2, webhook_target=target)
    households = (household for household in iter(cluster.create_household, None) if household.startswith("1-"))
    damaged, intact = next(households), next(households)
    for household in (damaged, intact):
        cluster.call_service(household, "put", key="rule", value="v" * 100)
    cluster.run("cluster", "backup", "--location", cluster.create_location("first"))
    cluster.stop_nodes(signal.SIGTERM)
    for node in cluster.node_ids:
        directory = cluster.get_node_directory(node) / "data/storage/households"
        for path in [] if IS_CONTROL else directory.glob(f"{damaged}*/*.log"):
            content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)
        cluster.start_node(node)
    wait_until(lambda: cluster.try_run("cluster", "status").exit_code == 0, 60, "a leader for each shard")
    location = cluster.create_location("second")
    print("move-archive:", cluster.try_run("cluster", "move-archive", "--location", location))
    cluster.call_service(intact, "action/submit", action={"request_id": "order", "kind": "order", "executor": "cloud"})
    deadline = time.monotonic() + 40
    while not target.request_ids and time.monotonic() < deadline:
        time.sleep(0.2)
    print("verify-backup:", cluster.try_run("cluster", "verify-backup", "--location", location))
    check_equal(target.request_ids, ["order"], "the intact household's webhooks")
    items = cluster.export_items(intact, int(time.time() * 1000))
    check_equal(items and list(items), ["rule"], "the intact household's keys at the location")


run_script(run_scenario)
