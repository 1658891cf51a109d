"""The archive is at one location, and an older copy at a second. A shard loses its three disks, and `move-archive` to
the second location misses it. `restore --stalled-shards` must restore the archived write and webhook, or fail.
The control makes no copy."""

import json
import time
import urllib.request

from common import IS_CONTROL, OPENER, Cluster, WebhookTarget, check_equal, run_script, wait_until

METADATA_SHARD = 2**32 - 1
ACTION = {"request_id": "order", "kind": "order", "executor": "cloud"}


def list_voters(cluster):
    headers, voters = {"Authorization": f"Bearer {(cluster.directory / 'admin.token').read_text().strip()}"}, {}
    for node in cluster.node_ids:
        url = f"http://127.0.0.1:{cluster.base_port + 10 * (node - 1) + 1}/v1/admin/node"
        with OPENER.open(urllib.request.Request(url, headers=headers), timeout=30) as reply:
            voters.update((replica["shard"], set(replica["voters"])) for replica in json.load(reply)["replicas"])
    return voters


def run_scenario(root):
    target = WebhookTarget()
    cluster = Cluster(root, node_count=6, shard_count=12, webhook_target=target)
    first, second, voters = cluster.create_location("first"), cluster.create_location("second"), list_voters(cluster)
    shard = min(shard for shard, nodes in voters.items() if len(nodes & voters[METADATA_SHARD]) < 2)
    household = next(other for other in iter(cluster.create_household, None) if other.startswith(f"{shard}-"))
    cluster.call_service(household, "put", key="rule", value="old")
    cluster.run("cluster", "backup", "--location", first)
    if not IS_CONTROL:
        cluster.run("cluster", "backup", "--location", second)
    cluster.call_service(household, "put", key="rule", value="new")
    cluster.call_service(household, "action/submit", action=ACTION)
    wait_until(lambda: target.request_ids, 30, "the webhook")
    cluster.run("cluster", "backup", "--location", first)
    cluster.lose_quorum(voters[shard])
    print("move-archive:", cluster.try_run("cluster", "move-archive", "--location", second))
    result = cluster.try_run("cluster", "restore", "--stalled-shards")
    print("restore:", result)
    if result.exit_code != 0:
        cluster.run("cluster", "restore", "--stalled-shards", "--location", first)
    cluster.call_service(household, "action/submit", action=ACTION)
    time.sleep(3)
    check_equal((cluster.get_values(household, "rule"), target.request_ids), (["new"], ["order"]), "rule and webhooks")


run_script(run_scenario)
