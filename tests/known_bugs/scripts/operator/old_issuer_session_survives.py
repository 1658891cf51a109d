"""A copy of the nodes' credentials issues certificates to devices that the real households do not list. After
`replace-device-issuer`, they connect through a node whose Raft port is partitioned for 7 s. In the control that
partition starts after the command."""

import shutil
import threading
import time

from common import IS_CONTROL, Cluster, run_test

NODE, ZONES, HOUSEHOLD_COUNT = 13, "abc" * 4 + "a", 8


def test_issuer(root):
    cluster, copy = (Cluster(root, zones=ZONES, shard_count=24, name=name) for name in ("cluster", "copy"))
    shutil.copytree(cluster.directory, copy.directory, dirs_exist_ok=True)
    copy.tls_context = cluster.tls_context
    copy.start_all()
    households = [copy.create_household() for _ in range(HOUSEHOLD_COUNT)]
    devices = [copy.join_device(household, f"unlisted-{index}") for index, household in enumerate(households)]
    for node in copy.initial_nodes:
        copy.stop_node(node)

    cluster.start_all()
    # A node without replicas monitors few of the leaders, as any node does in a large cluster.
    cluster.run_command("cluster", "drain-node", "--node", NODE)
    cluster.wait_until_healthy()
    for household, device in zip(households, devices, strict=False):
        cluster.create_household(node=NODE, household=household)
        device.run_command("cloud", "set", f"127.0.0.1:{cluster.get_port(NODE)}")
    if not IS_CONTROL:
        cluster.partition_nodes([NODE], is_raft_only=True)
    cluster.run_command("cluster", "replace-device-issuer")
    if IS_CONTROL:
        cluster.partition_nodes([NODE], is_raft_only=True)
    time.sleep(3.5)
    starters = [threading.Thread(target=device.start_daemon) for device in devices]
    for starter in starters:
        starter.start()
    for starter in starters:
        starter.join()
    time.sleep(3)
    cluster.heal_partition()
    cluster.wait_until_healthy()
    time.sleep(30)
    for device in devices:
        device.run_command("put", "door/code", "written-by-unlisted-device")
    time.sleep(5)
    accepted = [
        household
        for household in households
        if cluster.call_service(1, household, "get", {"key": "door/code"})[1]["versions"]
    ]
    if accepted:
        return (
            f"expected no write of a device with the replaced issuer's certificate; got one in {len(accepted)} of "
            f"{HOUSEHOLD_COUNT} households, 30 s after the cluster was healthy again"
        )


run_test(test_issuer)
