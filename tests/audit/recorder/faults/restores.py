"""The loss of a majority of disks, and the restore from the backup and the archive."""

import shutil
import time
from random import Random

from ...record import get_time
from ...scenario import CLOUD
from ..cluster import Cluster, Node
from ..options import PROFILES, STALL_TIMEOUT_S
from ..runner import wait_until
from ..transport import NO_RESPONSE

# The archive is assumed to have what the cloud committed this long before its location became unreachable.
MAX_ARCHIVE_LAG_S = 5


def lose_disks_and_restore(cluster: Cluster, is_complete: bool, generator: Random) -> None:
    """An outage of the backup location first makes the lost part of the log up to 8 s long."""
    runner, location = cluster.runner, cluster.options.backup_directory
    nodes = cluster.list_nodes() if is_complete else generator.sample(cluster.list_nodes(), 2)
    start, outage_s, unmounted = get_time(), generator.choice([0, 3, 8]), location.with_name("backups-unmounted")
    if outage_s:
        location.rename(unmounted)
        location.touch()
        time.sleep(outage_s)
    runner.shared.cloud_epoch.value += 1
    cluster.kill_nodes(nodes)
    time.sleep(0.3)
    runner.shared.cloud_epoch.value += 1
    runner.record_event("loss_window", replica=CLOUD, fault="restore", start=start - MAX_ARCHIVE_LAG_S, end=get_time())
    if outage_s:
        location.unlink()
        unmounted.rename(location)
    for node in nodes:
        shutil.rmtree(node.data_directory)
    cluster.start_nodes(nodes)
    if is_complete and generator.random() < 0.3:
        # A restore needs no bootstrap, but must also work after one.
        runner.require_admin_command("cluster", "bootstrap")
        cluster.wait_until_healthy("the bootstrap of an empty cluster")
    else:
        wait_until(lambda: all(cluster.call_admin_api(node, "GET", "node", {})[0] != NO_RESPONSE for node in nodes))
        time.sleep(4)
    arguments = ["cluster", "restore", "--location", location, *["--stalled-shards"] * (not is_complete)]
    if runner.run_admin_command(*arguments, attempt_count=5) is None:
        runner.record_failure(f"{arguments} failed 5 times")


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


def run_restores(cluster: Cluster, is_complete: bool, generator: Random) -> None:
    """Restores once or twice, and disturbs a node during the holds."""
    shared = cluster.runner.shared
    if not cluster.options.backup_directory.exists() or generator.random() < 0.3:
        wait_until(cluster.create_backup)
    shared.is_restoring.value = 1
    wait_until(lambda: shared.running_store_fault_count.value == 0, 2 * STALL_TIMEOUT_S)
    time.sleep(generator.uniform(2.5, 3.5))
    start = get_time()
    for index in range(generator.choice([1, 1, 2])):
        lose_disks_and_restore(cluster, is_complete or index > 0, generator)
        time.sleep(generator.random() * 1.5)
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


def restore_cluster(cluster: Cluster, node: Node, generator: Random) -> None:
    run_restores(cluster, True, generator)


def restore_shards(cluster: Cluster, node: Node, generator: Random) -> None:
    run_restores(cluster, False, generator)
