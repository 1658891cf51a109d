"""A committed webhook is never sent if a new leader's first read of its household fails, although that is repaired at
once.

The webhook waits for its target during a leader change. Trigger: one flipped bit in the new leader's copy of the
household."""

import signal
import time

from common import IS_CONTROL, Cluster, WebhookTarget, check_equal, flip_last_bit, run_script, wait_until


def run_scenario(root):
    target = WebhookTarget(is_listening=False)
    cluster = Cluster(root, webhook_target=target)
    household = cluster.create_household()

    def get_leader():
        return cluster.run("household", "inspect", "--household", household)["leader"]

    wait_until(lambda: cluster.get_status()["leaders_settled"], 30, "the preferred leader")
    leader, zones = get_leader(), {node["id"]: node["zone"] for node in cluster.get_status()["nodes"]}
    cluster.call_service(
        household, "action/submit", timeout_s=1, action={"request_id": "payment-1", "kind": "pay", "executor": "cloud"}
    )
    time.sleep(4)

    # The restart empties the node's cache.
    cluster.stop_node(leader, signal.SIGTERM)
    cluster.run("cluster", "prefer-leaders", "--zone", zones[get_leader()])
    cluster.start_node(leader)
    cluster.wait_until_healthy()
    time.sleep(3)
    if not IS_CONTROL:
        (path,) = cluster.get_node_directory(leader).glob(f"data/storage/households/{household}*/*.log")
        flip_last_bit(path)
    cluster.run("cluster", "prefer-leaders", "--zone", zones[leader])
    wait_until(lambda: cluster.list_replicas(leader)[0]["role"] == "leader", 30, "the leader change")
    time.sleep(2)
    cluster.wait_until_healthy()

    target.start_listening()
    # The longest backoff is 75 s.
    deadline = time.monotonic() + 90
    while not target.request_ids and time.monotonic() < deadline:
        cluster.call_service(household, "put", key="note", value="the household is in use")
        time.sleep(1)
    print(
        "pending_effect_count:", cluster.run("household", "inspect", "--household", household)["pending_effect_count"]
    )
    print(
        *[
            line
            for line in open(cluster.get_node_directory(leader) / "node.log")
            if "read the outbox" in line or "repair" in line
        ],
        sep="",
    )
    check_equal(target.request_ids, ["payment-1"], "the webhooks after 90 s with a healthy cluster and target")


run_script(run_scenario)
