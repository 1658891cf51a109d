"""The loss of a majority of disks, and the restore from the backup and the archive."""

import contextlib
import shutil
import time
from collections.abc import Iterator
from random import Random

from ...record import get_time
from ...scenario import CLOUD
from ..cluster import Cluster, Node
from ..options import PROFILES, STALL_TIMEOUT_S
from ..runner import wait_until
from ..webhook_target import write_new_secret

# The archive is assumed to have what the cloud committed this long before its location became unreachable.
MAX_ARCHIVE_LAG_S = 5


def lose_disks(cluster: Cluster, nodes: list[Node], window_start: float) -> None:
    """Leaves `nodes` stopped. The cloud may lose what it has received since `window_start`."""
    cloud_epoch = cluster.runner.shared.cloud_epoch
    cloud_epoch.value += 1
    cluster.kill_nodes(nodes)
    time.sleep(0.3)
    cloud_epoch.value += 1
    cluster.runner.record_event("loss_window", replica=CLOUD, fault="restore", start=window_start, end=get_time())
    for node in nodes:
        shutil.rmtree(node.data_directory)


def start_empty_nodes(cluster: Cluster, nodes: list[Node]) -> None:
    cluster.start_nodes(nodes)
    wait_until(lambda: sum(node["up"] for node in cluster.get_status().get("nodes", [])) == len(cluster.nodes))
    time.sleep(4)


def run_restore_command(cluster: Cluster, *arguments: object) -> None:
    if cluster.runner.run_admin_command("cluster", "restore", *arguments, attempt_count=5) is None:
        cluster.runner.record_failure(f"cluster restore {arguments} failed 5 times")


def restore_from_archive(cluster: Cluster, is_complete: bool, generator: Random) -> None:
    """An outage of the archive's location first makes the lost part of the log up to 8 s long."""
    runner, location = cluster.runner, cluster.runner.get_archive_directory()
    nodes = cluster.list_nodes() if is_complete else generator.sample(cluster.list_nodes(), 2)
    start, outage_s, unmounted = get_time(), generator.choice([0, 3, 8]), location.with_name("archive-unmounted")
    if outage_s:
        location.rename(unmounted)
        location.touch()
        time.sleep(outage_s)
    lose_disks(cluster, nodes, start - MAX_ARCHIVE_LAG_S)
    if outage_s:
        location.unlink()
        unmounted.rename(location)
    start_empty_nodes(cluster, nodes)
    if is_complete and generator.random() < 0.3:
        # A restore needs no bootstrap, but must also work after one.
        runner.require_admin_command("cluster", "bootstrap")
        cluster.wait_until_healthy("the bootstrap of an empty cluster")
    run_restore_command(cluster, "--location", location, *["--stalled-shards"] * (not is_complete))


def wait_for_hold(cluster: Cluster, household_id: str, may_override: bool) -> None:
    """With `may_override`, overrides a hold that awaits only stores that have lost data."""
    runner = cluster.runner

    def try_end_hold() -> bool:
        report = runner.inspect_household(household_id)
        awaited = report.get("restore_hold")
        if may_override and awaited and set(awaited) <= set(report["incomplete_reports"]):
            runner.run_admin_command("household", "override-restore-hold", "--household", household_id)
            runner.record_event("override", household=household_id)
        return bool(report) and awaited is None

    if not wait_until(try_end_hold):
        report = runner.inspect_household(household_id)
        awaited = {name: report.get(name) for name in ("restore_hold", "incomplete_reports")}
        runner.record_failure(f"the restore hold of {household_id} does not end: {awaited}")


@contextlib.contextmanager
def begin_restore(cluster: Cluster, generator: Random) -> Iterator[None]:
    """Excludes the faults of stores. Afterwards it may disturb a node, and waits until every hold has ended."""
    shared = cluster.runner.shared
    if not cluster.runner.get_archive_directory().exists() or generator.random() < 0.3:
        wait_until(cluster.create_backup)
    shared.is_restoring.value = 1
    wait_until(lambda: shared.running_store_fault_count.value == 0, 2 * STALL_TIMEOUT_S)
    time.sleep(generator.uniform(2.5, 3.5))
    start = get_time()
    yield
    choice, node = generator.random(), generator.choice(cluster.list_nodes())
    if choice < 0.4:
        node.server.pause_process(1)
    elif choice < 0.7:
        cluster.wait_until_healthy("a restore")
        cluster.restart_node(node)
    for household_id, profile in zip(cluster.household_ids, cluster.options.profiles, strict=True):
        wait_for_hold(cluster, household_id, PROFILES[profile].overlaps_restores)
    cluster.runner.record_event("restore", start=start, end=get_time())
    shared.is_restoring.value = 0


def run_restores(cluster: Cluster, is_complete: bool, generator: Random) -> None:
    """A second restore may interrupt the holds of the first."""
    with begin_restore(cluster, generator):
        for index in range(generator.choice([1, 1, 2])):
            restore_from_archive(cluster, is_complete or index > 0, generator)
            time.sleep(generator.random() * 1.5)


def restore_cluster(cluster: Cluster, node: Node, generator: Random) -> None:
    run_restores(cluster, True, generator)


def restore_shards(cluster: Cluster, node: Node, generator: Random) -> None:
    run_restores(cluster, False, generator)


def restore_without_archive(cluster: Cluster, node: Node, generator: Random) -> None:
    """Restores a backup that is several seconds old, so the devices must return everything after it.

    Such a recovery may lose the service's requests and repeat webhooks, so both are paused from before the backup.
    """
    runner, shared = cluster.runner, cluster.runner.shared
    backup = cluster.options.output_directory / f"backup{shared.lineage_index.value}"
    backup.mkdir()
    with begin_restore(cluster, generator):
        shared.is_service_paused.value = 1
        runner.require_admin_command("cluster", "pause-outbox")
        # Outlasts the timeouts of the service's requests and of the webhooks.
        time.sleep(7)
        start = get_time()
        runner.require_admin_command("cluster", "backup", "--location", backup)
        time.sleep(generator.uniform(2, 10))
        lose_disks(cluster, cluster.list_nodes(), start)
        start_empty_nodes(cluster, cluster.list_nodes())
        shared.lineage_index.value += 1
        archive = runner.get_archive_directory()
        archive.mkdir()
        run_restore_command(cluster, "--location", backup, "--new-lineage", "--archive", archive)
        cluster.set_auth()
        write_new_secret(cluster.options.webhook_secret_file)
        runner.require_admin_command("cluster", "resume-outbox")
        shared.is_service_paused.value = 0
