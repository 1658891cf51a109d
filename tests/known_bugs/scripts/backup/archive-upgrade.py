# Needs 3 cores for 180 s.
"""The clusters and locations of each earlier release get a register, or need a new lineage.

Needs OLD_HOMESTATE (0.1.0), FD4C218_HOMESTATE (0.2.0), HOMESTATE_0_3_0 and HOMESTATE_0_4_0.
"""

import os
import signal
from pathlib import Path

from common import BINARY, Cluster, check_equal, require, run_script, wait_until


def start_cluster(root: Path, binary: str) -> tuple[Cluster, str, Path]:
    """Returns a cluster of `binary` with one household, and the location of its backup."""
    root.mkdir()
    cluster = Cluster(root, binary=binary)
    household, location = cluster.create_household(), cluster.create_location("backups")
    cluster.call_service(household, "put", key="rule", value="old")
    cluster.run("cluster", "backup", "--location", location)
    return cluster, household, location


def upgrade_cluster(cluster: Cluster, *, keeps_disks: bool) -> None:
    cluster.stop_nodes(signal.SIGTERM)
    cluster.binary = BINARY
    for node in cluster.node_ids:
        if not keeps_disks:
            cluster.empty_disk(node)
        cluster.start_node(node)
    wait_until(lambda: cluster.try_run("cluster", "bootstrap").exit_code == 0, 60, "a cluster")
    cluster.wait_until_healthy()


def check_refusal(cluster: Cluster, *arguments: object) -> None:
    result = cluster.try_run("cluster", *arguments)
    check_equal((result.exit_code, "--new-lineage" in result.stdout), (1, True), f"{arguments[0]}: {result}")


def run_waiver(cluster: Cluster, *arguments: object) -> None:
    cluster.run("cluster", *arguments, "--new-lineage")
    cluster.service_token = (cluster.directory / "service.token").read_text().strip()


def check_running_archive(root: Path, binary: str, *, has_archive: bool) -> None:
    """An upgraded cluster continues its archive, from which a restore needs no waiver."""
    cluster, household, location = start_cluster(root, binary)
    upgrade_cluster(cluster, keeps_disks=True)
    if not has_archive:
        cluster.run("cluster", "backup", "--location", location)
    cluster.call_service(household, "put", key="later", value="new")
    verification = ("cluster", "verify-backup", "--location", location)
    wait_until(lambda: cluster.try_run(*verification).exit_code == 0, 30, "the register")
    (cluster.directory / "archive.json").unlink(missing_ok=True)
    upgrade_cluster(cluster, keeps_disks=False)
    check_equal(cluster.run("cluster", "restore", "--location", location)["snapshot_count"], 0, "snapshot_count")
    check_equal([cluster.get_values(household, key) for key in ("rule", "later")], [["old"], ["new"]], "the values")
    cluster.stop_nodes()


def check_lost_cluster(root: Path, binary: str, *, is_stopped: bool) -> None:
    """A location without a register needs a waiver, unless the directory names it and its archive is running."""
    cluster, household, location = start_cluster(root, binary)
    if is_stopped:
        cluster.run("cluster", "stop-archive")
    upgrade_cluster(cluster, keeps_disks=False)
    if is_stopped or not (cluster.directory / "archive.json").exists():
        check_refusal(cluster, "restore", "--location", location)
        run_waiver(cluster, "restore", "--location", location, "--archive", cluster.create_location("next"))
    else:
        check_equal(cluster.run("cluster", "restore", "--location", location)["snapshot_count"], 0, "snapshot_count")
    check_equal(cluster.get_values(household, "rule"), ["old"], "the value")
    cluster.stop_nodes()


def check_pending_stop_mark(root: Path, binary: str) -> None:
    """An archive that was stopped while it was unreachable needs a waiver, once the upgraded cluster has reached it."""
    cluster, household, location = start_cluster(root, binary)
    volume = location.rename(root / "unmounted")
    location.mkdir()
    require(not cluster.run("cluster", "stop-archive")["marked"], "the stop mark is pending")
    cluster.call_service(household, "put", key="later", value="new")
    upgrade_cluster(cluster, keeps_disks=True)
    volume.rename(location)
    wait_until(lambda: any(location.glob("homestate-v2/stopped/*")), 60, "the stop mark")
    upgrade_cluster(cluster, keeps_disks=False)
    check_refusal(cluster, "restore", "--location", location)
    cluster.stop_nodes()


def check_replaced_cluster(root: Path, binary: str) -> None:
    """A cluster that a restore has replaced before the upgrade confirms nothing until a waiver."""
    cluster, household, location = start_cluster(root, binary)
    cluster.stop_nodes(signal.SIGTERM)
    successor = Cluster(root, "successor", base_port=22000, binary=binary)
    successor.run("cluster", "restore", "--location", location)
    successor.stop_nodes()
    upgrade_cluster(cluster, keeps_disks=True)
    check_equal(cluster.try_call_service(household, "put", key="lost", value="lost")[0], 503, "the status of a put")
    check_refusal(cluster, "stop-archive")
    require(not (location / "homestate-v2/register").exists(), "the location has no register")
    run_waiver(cluster, "stop-archive")
    cluster.call_service(household, "put", key="later", value="new")
    cluster.stop_nodes()


def run_scenario(root: Path) -> None:
    check_running_archive(root / "running", os.environ["OLD_HOMESTATE"], has_archive=False)
    check_lost_cluster(root / "lost", os.environ["OLD_HOMESTATE"], is_stopped=False)
    for index, binary in enumerate([os.environ["FD4C218_HOMESTATE"], os.environ["HOMESTATE_0_3_0"]]):
        check_running_archive(root / f"running-{index}", binary, has_archive=True)
        check_lost_cluster(root / f"lost-{index}", binary, is_stopped=False)
        check_lost_cluster(root / f"stopped-{index}", binary, is_stopped=True)
        check_replaced_cluster(root / f"replaced-{index}", binary)
    check_pending_stop_mark(root / "pending", os.environ["HOMESTATE_0_3_0"])
    # 0.4.0 has written a register.
    check_running_archive(root / "running-registered", os.environ["HOMESTATE_0_4_0"], has_archive=True)
    check_lost_cluster(root / "lost-registered", os.environ["HOMESTATE_0_4_0"], is_stopped=False)
    check_lost_cluster(root / "stopped-registered", os.environ["HOMESTATE_0_4_0"], is_stopped=True)


run_script(run_scenario)
