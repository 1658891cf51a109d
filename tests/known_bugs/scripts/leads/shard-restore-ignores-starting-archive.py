"""After an interrupted `move-archive`, `restore --stalled-shards` recreates a lost shard empty and exits 0.

Trigger: `move-archive` gets SIGTERM after it has uploaded the shard, whose three disks are then lost. In the control
the command completes."""

import subprocess
import time

from common import (
    BINARY,
    IS_CONTROL,
    METADATA_SHARD,
    Cluster,
    WebhookTarget,
    check_equal,
    get_shard,
    require,
    run_script,
    start_process,
    wait_until,
)


def run_scenario(root):
    target = WebhookTarget()
    cluster = Cluster(root, node_count=6, shard_count=12, webhook_target=target)
    voters = cluster.list_voters()
    shard = min(shard for shard, nodes in voters.items() if len(nodes & voters[METADATA_SHARD]) < 2)
    household = next(
        household for household in (cluster.create_household() for _ in range(200)) if get_shard(household) == shard
    )
    cluster.call_service(household, "put", key="rule", value="kept")
    cluster.run("cluster", "backup", "--location", cluster.create_location("first"))

    location = cluster.create_location("second")
    command = start_process(
        [BINARY, "cluster", "move-archive", "--cluster", cluster.directory, "--location", location, "--concurrency", 1],
        stdout=subprocess.DEVNULL,
    )
    while not IS_CONTROL and command.poll() is None:
        if len(list(location.glob("*/shards/*/manifests/*"))) > shard + 1:
            command.terminate()
    require((command.wait(60) == 0) == IS_CONTROL, "only the control's `move-archive` completed")
    print("show-archive:", cluster.run("cluster", "show-archive"))
    # A webhook is sent only once its commit is archived.
    cluster.call_service(
        household, "action/submit", action={"request_id": "payment-1", "kind": "pay", "executor": "cloud"}
    )
    wait_until(lambda: target.request_ids, 60, "the webhook")
    time.sleep(5)

    cluster.lose_quorum(voters[shard])
    restore = cluster.try_run("cluster", "restore", "--stalled-shards")
    print("restore:", restore)
    if restore.exit_code == 0:
        check_equal(
            cluster.get_values(household, "rule"), ["kept"], "`rule` after a restore that exited 0 (None is status 404)"
        )


run_script(run_scenario)
