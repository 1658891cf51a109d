# Known issue, rank 3: A device queues a webhook action during an outage, and sends it to a node that cannot serve yet.
# After a restore without a complete archive it commits as `unknown`, stays charged and is never sent.
"""The request leaves with the session's `Hello`. The device cannot tell that node's `Unavailable` from the answer of a
leader that committed the action and then lost its term, so the gate assumes that the lost log has sent the webhook.

With `--control` the device does not connect before the restore.
"""

import base64

from common import IS_CONTROL, Cluster, WebhookTarget, check_equal, run_script, wait_until


def run_scenario(root):
    target = WebhookTarget()
    cluster = Cluster(root, webhook_target=target)
    phone = cluster.join_device(cluster.create_household(), "phone")
    location = cluster.create_location("backups")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    cluster.stop_nodes()
    phone.submit_action({"request_id": "queued", "kind": "book", "executor": "cloud"}, "--offline")
    for node in cluster.node_ids:
        cluster.empty_disk(node)
        cluster.start_node(node)
    wait_until(lambda: sum(node["up"] for node in cluster.get_status().get("nodes", [])) == 3, 60, "three nodes")
    if not IS_CONTROL:
        phone.try_run("sync", "--timeout", 10)
    archive = cluster.create_location("archive")
    cluster.run("cluster", "restore", "--location", location, "--new-lineage", "--archive", archive)
    secret = base64.b64encode(b"n" * 32).decode()
    for node in cluster.node_ids:
        (cluster.get_node_directory(node) / "webhook.secret").write_text(f"whsec_{secret}\n")
    cluster.run("cluster", "resume-outbox")

    def get_outcome():
        phone.run("sync")
        return phone.run("action", "status", "queued").get("outcome")

    outcome = wait_until(get_outcome, 60, "the outcome")
    check_equal((outcome, target.request_ids), ("succeeded", ["queued"]), "the outcome and the webhooks")


run_script(run_scenario)
