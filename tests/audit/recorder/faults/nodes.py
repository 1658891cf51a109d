"""Faults of single nodes, and operator commands. Each takes the cluster, a node that often leads, and a generator."""

import shutil
import signal
import time
from random import Random

from ...record import Json, get_time
from ..cluster import Cluster, Node, get_node_port
from ..files import damage_file
from ..runner import wait_until


def choose_duration_s(generator: Random) -> float:
    return generator.uniform(0.2, 3)


def kill_node(cluster: Cluster, node: Node, generator: Random) -> None:
    cluster.restart_node(node, lambda: time.sleep(choose_duration_s(generator)))


def terminate_node(cluster: Cluster, node: Node, generator: Random) -> None:
    cluster.restart_node(node, lambda: time.sleep(choose_duration_s(generator)), signal.SIGTERM)


def kill_node_for_long(cluster: Cluster, node: Node, generator: Random) -> None:
    cluster.restart_node(node, lambda: time.sleep(10))


def kill_all_nodes(cluster: Cluster, node: Node, generator: Random) -> None:
    cluster.kill_nodes(cluster.list_nodes())
    cluster.start_nodes(cluster.list_nodes())


def pause_node(cluster: Cluster, node: Node, generator: Random) -> None:
    node.server.pause_process(choose_duration_s(generator) * generator.choice([1, 1, 3]))


def flap_node(cluster: Cluster, node: Node, generator: Random) -> None:
    for _ in range(6):
        node.server.pause_process(generator.uniform(0.3, 2.2))
        time.sleep(generator.uniform(0.02, 1))


def apply_test_controls(cluster: Cluster, node: Node, generator: Random, controls: Json) -> None:
    cluster.require_admin_call(node, "PUT", "node/test-controls", controls)
    time.sleep(2 * choose_duration_s(generator))
    cluster.require_admin_call(node, "PUT", "node/test-controls", {})


def partition_node(cluster: Cluster, node: Node, generator: Random) -> None:
    others = [node_id for node_id in cluster.nodes if node_id != node.id]
    blocked_peers = generator.sample(others, generator.choice([1, 2, len(others)]))
    apply_test_controls(cluster, node, generator, {"blocked_peers": blocked_peers})


def drop_replies(cluster: Cluster, node: Node, generator: Random) -> None:
    apply_test_controls(cluster, node, generator, {"drop_reply_share": 0.2})


def slow_node(cluster: Cluster, node: Node, generator: Random) -> None:
    controls = generator.choice([{"sync_delay_ms": 200}, {"peer_delay_us": 200000}])
    apply_test_controls(cluster, node, generator, controls)


def empty_disk(cluster: Cluster, node: Node, generator: Random) -> None:
    cluster.restart_node(node, lambda: shutil.rmtree(node.data_directory))


class OldDisk:
    """A copy of a node's data directory, taken during a restart."""

    def __init__(self, cluster: Cluster, node: Node) -> None:
        self.node, self.directory = node, cluster.options.output_directory / "old-disk"
        cluster.restart_node(node, lambda: shutil.copytree(node.data_directory, self.directory))
        cluster.wait_until_healthy("a restart")

    def swap_disks(self) -> None:
        newer_directory = self.node.data_directory.rename(self.directory.with_name("newer-disk"))
        self.directory.rename(self.node.data_directory)
        newer_directory.rename(self.directory)


def roll_back_disk(cluster: Cluster, node: Node, generator: Random) -> None:
    old_disk = OldDisk(cluster, node)
    time.sleep(choose_duration_s(generator))
    cluster.restart_node(node, old_disk.swap_disks)
    shutil.rmtree(old_disk.directory)


def damage_node_files(cluster: Cluster, node: Node, generator: Random) -> None:
    """Damages only node 1, so that each household keeps an intact replica."""

    def damage_households() -> None:
        paths = sorted(cluster.nodes[1].data_directory.glob("storage/households/*/*"))
        for path in generator.sample(paths, min(len(paths), 3)):
            damage_file(path, generator, generator.choice(["flip", "overwrite", "truncate"]))

    cluster.restart_node(cluster.nodes[1], damage_households)


def back_up_cluster(cluster: Cluster, node: Node, generator: Random) -> None:
    arguments = ["cluster", "verify-backup", "--location", cluster.runner.get_archive_directory()]
    if not wait_until(cluster.create_backup) or not cluster.runner.run_admin_command(*arguments, attempt_count=3):
        cluster.runner.record_failure("backup or verify-backup failed")


def apply_setting(cluster: Cluster, node: Node, generator: Random, command: str, undo_command: str) -> None:
    is_applied, start = cluster.runner.run_admin_command("cluster", command) is not None, get_time()
    time.sleep(choose_duration_s(generator) + 1)
    if generator.random() < 0.5:
        cluster.restart_node(node)
        time.sleep(2)
    if is_applied:
        cluster.runner.record_event("setting", command=command, start=start, end=get_time())
    cluster.runner.require_admin_command("cluster", undo_command)


def pause_outbox(cluster: Cluster, node: Node, generator: Random) -> None:
    apply_setting(cluster, node, generator, "pause-outbox", "resume-outbox")


def revoke_escrow(cluster: Cluster, node: Node, generator: Random) -> None:
    apply_setting(cluster, node, generator, "revoke-escrow", "resume-escrow")


def disturb_move(cluster: Cluster, moving_node: Node, generator: Random) -> None:
    time.sleep(generator.random())
    node, choice = generator.choice(cluster.list_nodes()), generator.random()
    if choice < 0.4:
        node.server.pause_process(generator.uniform(0.5, 2))
    elif choice < 0.7:
        cluster.restart_node(node)
    else:
        empty_disk(cluster, moving_node, generator)


def replace_node(cluster: Cluster, node: Node, generator: Random) -> None:
    """Drains a node into a new one and back, with a pause, a kill or an empty disk during each move."""
    runner, new_id = cluster.runner, next(cluster.unused_node_ids)
    runner.require_admin_command("cluster", "add-node", "--node", f"{node.zone}=127.0.0.1:{get_node_port(new_id)}")
    new_node = cluster.deploy_node(new_id, node.zone)
    runner.require_admin_command("cluster", "drain-node", "--node", node.id)
    disturb_move(cluster, node, generator)
    cluster.wait_until_healthy("drain-node")
    cluster.record_replicas(cluster.list_nodes())
    description = {"id": node.id, "zone": node.zone, "weight": 1}
    for offset, name in enumerate(("device_address", "http_address", "peer_address")):
        description[name] = f"127.0.0.1:{get_node_port(node.id) + offset}"
    cluster.require_admin_call(node, "POST", "cluster/nodes", description)
    thread = runner.start_thread(disturb_move, cluster, generator.choice([node, new_node]), generator)
    if runner.run_admin_command("cluster", "remove-node", "--node", new_id, attempt_count=8) is None:
        runner.record_failure(f"remove-node {new_id} failed 8 times")
    thread.join()
    runner.shared.http_ports[new_id] = 0
    new_node.server.is_exit_expected = True
    cluster.nodes.pop(new_id).server.stop_process(signal.SIGTERM)
