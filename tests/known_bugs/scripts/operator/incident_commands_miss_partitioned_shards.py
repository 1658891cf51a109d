"""Runs `pause-outbox` and `revoke-escrow` while two of six nodes, which are a quorum of some shards, are partitioned
from the others. In the control the partition starts after the commands."""

import time

from common import IS_CONTROL, Cluster, Device, generate_webhook_secret, poll_until, run_test, start_webhook_target

SHARD_COUNT = 24
POLICY = {"kinds": {"book": {"consistency": "gated"}}}
BUDGETS = [{"name": "weekly", "limit": 80000, "currency": "EUR", "period": "week", "escrow": 24000}]


def test_partition(root):
    url, request_ids = start_webhook_target()
    cluster, secret = Cluster(root, zones="abcabc", shard_count=SHARD_COUNT), generate_webhook_secret()
    for node in cluster.initial_nodes:
        cluster.configure_webhook(node, url, secret)
    cluster.start_all()
    voters = {
        replica["shard"]: set(replica["voters"])
        for node in cluster.initial_nodes
        for replica in cluster.call_admin(node, "GET", "/node")[1]["replicas"]
    }
    metadata_voters = voters[max(voters)]
    shard = next(shard for shard in voters if len(voters[shard] - metadata_voters) >= 2)
    isolated_nodes = sorted(voters[shard] - metadata_voters)[:2]
    household = cluster.create_household(household=f"{shard}-00000000000000aa", policy=POLICY, budgets=BUDGETS)
    invite = cluster.create_invite(household)
    if not IS_CONTROL:
        cluster.partition_nodes(isolated_nodes)
        time.sleep(3)
    exit_codes = {command: cluster.try_command("cluster", command)[0] for command in ("pause-outbox", "revoke-escrow")}
    for command in exit_codes:
        # A command fails if it has spent its timeout on the partitioned nodes.
        exit_codes[command] = exit_codes[command] and cluster.try_command("cluster", command)[0]
    if IS_CONTROL:
        cluster.partition_nodes(isolated_nodes)
    time.sleep(15)
    action = {"request_id": "after-pause", "kind": "book", "executor": "cloud"}
    cluster.call_service(isolated_nodes[0], household, "action/submit", {"action": action, "timeout_s": 2})
    device = Device(root, "phone")
    for arguments in (("join", "--name", "phone", invite), ("sync", "--timeout", 20), ("sync", "--timeout", 20)):
        device.try_command(*arguments)
    share = device.try_command("budget", "show", "weekly")[1].get("local_share")
    poll_until(lambda: request_ids, 5)
    if exit_codes["pause-outbox"] == 0 and request_ids or exit_codes["revoke-escrow"] == 0 and share:
        return (
            f"expected a failed command, or else no webhook and no new share; got {exit_codes}, webhooks "
            f"{request_ids} and a share of {share}"
        )


run_test(test_partition)
