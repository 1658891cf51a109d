# Known issue, rank 1: A cluster and its archive are down during a restore from its second location, which is silent for
# 10 s when it starts. Both clusters then send webhooks.
"""A cluster and its archive are down during a restore from its second location. That location is silent when the
cluster starts, so it does not learn of the restore, and both clusters send the webhook of one action.

In the control the location answers.
"""

import os

from common import IS_CONTROL, Cluster, WebhookTarget, check_equal, run_script, wait_until


def run_scenario(root):
    target = WebhookTarget()
    cluster, standby = Cluster(root, webhook_target=target), Cluster(root, "standby", 22000, webhook_target=target)
    household = cluster.create_household()
    archive, second = cluster.create_location("archive"), cluster.create_location("second")
    for location in (archive, second):
        cluster.run("cluster", "backup", "--location", location)
    cluster.stop_nodes()
    unmounted = archive.rename(root / "unmounted")
    standby.run("cluster", "restore", "--location", second)
    action = {"request_id": "order", "kind": "order", "executor": "cloud"}
    standby.call_service(household, "action/submit", action=action)
    wait_until(lambda: target.request_ids, 60, "the standby's webhook")
    standby.stop_nodes()
    unmounted.rename(archive)
    if not IS_CONTROL:
        # Opening a FIFO without a writer blocks.
        (marker,) = (second / "homestate-v2/replacements").iterdir()
        marker.unlink()
        os.mkfifo(marker)
    cluster.start_nodes()

    def is_sent_or_refused():
        _, body = cluster.try_call_service(household, "action/submit", action=action)
        return len(target.request_ids) > 1 or "a restore has replaced this cluster from" in str(body)

    wait_until(is_sent_or_refused, 120, "the replaced cluster's decision")
    check_equal(target.request_ids, ["order"], "the received webhooks")


run_script(run_scenario)
