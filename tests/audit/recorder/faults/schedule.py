"""Injects the selected faults in a seeded order. A fault's name is that of its function."""

import time
from random import Random

from ...record import get_time
from ..clients.workload import Workload
from ..cluster import Cluster
from . import devices, nodes, outages, restores, stores

CLUSTER_FAULTS = [
    nodes.kill_node,
    nodes.terminate_node,
    nodes.kill_node_for_long,
    nodes.kill_all_nodes,
    nodes.pause_node,
    nodes.flap_node,
    nodes.partition_node,
    nodes.drop_replies,
    nodes.slow_node,
    nodes.empty_disk,
    nodes.roll_back_disk,
    nodes.damage_node_files,
    nodes.back_up_cluster,
    nodes.pause_outbox,
    nodes.revoke_escrow,
    nodes.replace_node,
    outages.lose_node,
    outages.lose_failure_domain,
    restores.restore_cluster,
    restores.restore_shards,
    restores.restore_without_archive,
]
DEVICE_FAULTS = [
    devices.cut_link,
    devices.slow_link,
    devices.shorten_sessions,
    devices.drop_downloads,
    devices.degrade_link_for_long,
    devices.cut_household,
    devices.kill_device,
    devices.terminate_device,
    devices.pause_device,
    devices.compact_stores,
    devices.isolate_device,
    devices.join_device,
    devices.resubscribe_leaves,
]
STORE_FAULTS = [stores.restore_store, stores.copy_store, stores.damage_store, stores.remove_device]
FAULT_NAMES = [fault.__name__ for fault in (*CLUSTER_FAULTS, *DEVICE_FAULTS, *STORE_FAULTS)]


def inject_cluster_faults(cluster: Cluster) -> None:
    options, runner = cluster.options, cluster.runner
    generator = Random(f"{options.seed}/cluster")
    faults = [fault for fault in CLUSTER_FAULTS if fault.__name__ in options.faults]
    for _ in range(options.round_count):
        for fault in generator.sample(faults, len(faults)):
            time.sleep(generator.uniform(0.3, 1.5))
            leader = runner.inspect_household(generator.choice(cluster.household_ids)).get("leader")
            node = generator.choice(cluster.list_nodes())
            if generator.random() < 0.75 and leader in cluster.nodes:
                node = cluster.nodes[leader]
            start = get_time()
            fault(cluster, node, generator)
            cluster.wait_until_healthy(fault.__name__)
            runner.record_event("fault", fault=fault.__name__, start=start, target=node.id)
            cluster.record_replicas(cluster.list_nodes())


def inject_device_faults(workload: Workload) -> None:
    """Runs until the load stops. The household is complete after one round of faults and its clients' operations."""
    household, runner = workload.household, workload.household.runner
    generator = Random(f"{runner.options.seed}/{household.index}")
    store_faults = [
        fault for fault in STORE_FAULTS for name in household.profile.store_faults if fault.__name__ == name
    ]
    faults = [fault for fault in (*DEVICE_FAULTS, *store_faults) if fault.__name__ in runner.options.faults]
    queue, has_finished_round = generator.sample(faults, len(faults)), False
    while not runner.shared.is_stopping.value:
        if queue:
            fault, device, start = queue.pop(), generator.choice(household.list_active_devices()), get_time()
            fault(workload, device, generator)
            runner.record_event("fault", fault=fault.__name__, start=start, target=device.name)
        if not queue:
            queue, has_finished_round = generator.sample(faults, len(faults)), True
        runner.shared.complete_flags[household.index] = has_finished_round and workload.has_reached_operation_count()
        time.sleep(generator.uniform(0.3, 1.5))
