"""The loss of a node, a zone or a region, during which the survivors are disturbed one at a time."""

import shutil
import signal
import time
from random import Random

from ...record import Json
from ..cluster import Cluster, Node
from ..runner import wait_until
from .nodes import OldDisk, back_up_cluster, empty_disk

STEPS = ["own_disk", *2 * ["old_disk", "empty_disk"], "kill_survivors", "back_up", "safe_to_stop"]


def is_group_ready(group: Json | None, lost_ids: set[int]) -> bool:
    return (
        group is not None
        and sorted(group["voters"]) == sorted(group["ready_voters"])
        and not group["previous_voters"]
        and set(group["learners"]) <= lost_ids
        and len(set(group["voters"]) - set(group["witnesses"])) >= 2
    )


def list_unready_groups(cluster: Cluster, survivors: list[Node]) -> list[object]:
    """Returns the Raft groups that have no leader, or a surviving member that is not a ready voter."""
    lost_ids, replicas = cluster.nodes.keys() - {node.id for node in survivors}, []
    for node in survivors:
        status, report = cluster.call_admin_api(node, "GET", "node", {})
        if status != 200:
            return [f"node {node.id}: {report}"]
        replicas += report["replicas"]
    leaders = {replica["shard"]: replica for replica in replicas if replica["role"] == "leader"}
    return [
        leaders.get(replica["shard"], replica)
        for replica in replicas
        if replica["role"] in ("recovering", "damaged") or not is_group_ready(leaders.get(replica["shard"]), lost_ids)
    ]


def record_catch_up(cluster: Cluster, survivors: list[Node], step: str) -> None:
    is_ready = wait_until(lambda: not list_unready_groups(cluster, survivors))
    unready_groups = [] if is_ready else list_unready_groups(cluster, survivors)[:3]
    survivor_ids = [node.id for node in survivors]
    cluster.runner.record_event("outage_step", step=step, survivors=survivor_ids, unready_groups=unready_groups)
    cluster.record_replicas(survivors)


def stop_if_safe(cluster: Cluster, node: Node) -> None:
    def require_progress() -> None:
        if not wait_until(lambda: cluster.get_status().get("stalled_shards") == []):
            cluster.runner.record_failure(f"a shard stalled after safe-to-stop of node {node.id}")

    if cluster.runner.run_admin_command("cluster", "safe-to-stop", "--node", node.id) is not None:
        cluster.restart_node(node, require_progress)


def run_outage(cluster: Cluster, lost_nodes: list[Node], generator: Random) -> None:
    survivors = [node for node in cluster.list_nodes() if node not in lost_nodes]
    # The copy precedes the outage, so it knows of no demotion.
    old_disk, is_paused = OldDisk(cluster, generator.choice(survivors)), generator.random() < 0.4
    for node in lost_nodes:
        node.server.send_signal(signal.SIGSTOP if is_paused else signal.SIGKILL)
    time.sleep(2)
    record_catch_up(cluster, survivors, "loss")
    for step in generator.sample(STEPS, 4):
        node, signal_number = generator.choice(survivors), generator.choice([*2 * [signal.SIGKILL], signal.SIGTERM])
        if step == "own_disk":
            cluster.restart_node(node, signal_number=signal_number)
        elif step == "old_disk":
            cluster.restart_node(old_disk.node, old_disk.swap_disks, signal_number)
        elif step == "empty_disk":
            empty_disk(cluster, node, generator)
        elif step == "kill_survivors":
            cluster.kill_nodes(survivors)
            cluster.start_nodes(survivors)
        elif step == "back_up":
            back_up_cluster(cluster, node, generator)
        else:
            stop_if_safe(cluster, node)
        time.sleep(1)
        record_catch_up(cluster, survivors, step)
    shutil.rmtree(old_disk.directory)
    for node in lost_nodes:
        node.server.send_signal(signal.SIGCONT)
    cluster.start_nodes([] if is_paused else lost_nodes)


def lose_node(cluster: Cluster, node: Node, generator: Random) -> None:
    run_outage(cluster, [node], generator)


def lose_failure_domain(cluster: Cluster, node: Node, generator: Random) -> None:
    run_outage(cluster, [n for n in cluster.list_nodes() if n.failure_domain == node.failure_domain], generator)
