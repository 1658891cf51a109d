"""Scheduled backups with retention."""

import secrets
import shutil
import time
from pathlib import Path
from typing import Any

from deployment import NODE_IDS, Deployment, wait_until

METADATA_SHARD = 2**32 - 1


def start_archived_cluster(deployment: Deployment) -> Path:
    location = deployment.directory / "backups"
    location.mkdir()
    deployment.init_cluster()
    deployment.start_cluster()
    error = deployment.run_command("cluster", "schedule-backups", "--every=1h", "--keep=2", exit_code=1)["error"]
    assert "no archive" in error
    deployment.run_command("cluster", "backup", "--location", location)
    return location


def get_runs(deployment: Deployment) -> dict[str, Any]:
    return deployment.run_command("cluster", "show-archive")["scheduled_runs"]


def list_backups(deployment: Deployment, location: Path) -> list[int]:
    return deployment.run_command("cluster", "list-backups", "--location", location)["backups"]


def wait_for_backups(deployment: Deployment, backup_count: int) -> None:
    """Waits for that many runs without an error that start after the call."""
    for _ in range(backup_count):
        now_ms = time.time() * 1000
        wait_until(lambda now_ms=now_ms: (get_runs(deployment)["last_success_started_at_ms"] or 0) > now_ms)


def end_schedule(deployment: Deployment) -> None:
    deployment.run_command("cluster", "schedule-backups", "--off")
    assert deployment.run_command("cluster", "show-archive")["schedule"] is None


def has_bytes(location: Path, text: str) -> bool:
    try:
        return any(text.encode() in path.read_bytes() for path in location.rglob("*") if path.is_file())
    except FileNotFoundError:
        return has_bytes(location, text)


def test_one_backup_runs_in_an_interval_whichever_node_restarts(deployment: Deployment) -> None:
    location = start_archived_cluster(deployment)
    deployment.run_command("cluster", "schedule-backups", "--every=1d", "--keep=9")
    wait_until(lambda: get_runs(deployment)["last_success_started_at_ms"])
    for node in NODE_IDS:
        deployment.kill_process(f"node-{node}")
        # The new leader of the metadata group looks at the schedule once a second.
        time.sleep(3)
        deployment.start_node(node)
        deployment.wait_until_ready(*NODE_IDS)
    assert list_backups(deployment, location)[1:] == [get_runs(deployment)["last_backup"]]
    metrics = deployment.send_request("GET", f"https://{deployment.get_host(1)}:7401/metrics").text
    assert "homestate_backup_interval_seconds 86400\n" in metrics


def test_retention_removes_erased_bytes_and_nothing_that_a_restore_needs(deployment: Deployment) -> None:
    location = start_archived_cluster(deployment)
    household = deployment.create_household()
    phone, erased_key = deployment.join_device("phone", household), f"health/{secrets.token_hex()}"
    deployment.upload_value(phone, erased_key, "120/80")
    deployment.run_command("cluster", "schedule-backups", "--every=1s", "--keep=2")
    wait_for_backups(deployment, 1)
    assert has_bytes(location, erased_key)
    deployment.run_program("erase", "--dir", phone, "health/", "--wait")
    wait_for_backups(deployment, 2)
    assert not has_bytes(location, erased_key)

    def put_value(node: int, key: str) -> bool:
        url, body = (
            f"https://{deployment.get_host(node)}:7401/v1/households/{household}/put",
            {"key": key, "value": "1"},
        )
        return deployment.send_request("POST", url, "service", json=body | {"overwrite": True}).status_code == 200

    # One of them drives the backups. The service's writes are on no device, so only the location has them.
    for node in NODE_IDS:
        deployment.kill_process(f"node-{node}")
        wait_for_backups(deployment, 1)
        deployment.start_node(node)
        deployment.wait_until_ready(*NODE_IDS)
        wait_until(lambda node=node: put_value(node, f"note/{node}"))
    wait_until(lambda: len(list_backups(deployment, location)) == 2)
    wait_until(lambda: put_value(1, "note/last"))

    for node in NODE_IDS:
        deployment.kill_process(f"node-{node}")
    for node in NODE_IDS:
        shutil.rmtree(deployment.directory / f"data-{node}")
        deployment.start_node(node)
    wait_until(lambda: all(deployment.probe_node(node, "/livez") == 200 for node in NODE_IDS))
    deployment.run_command("cluster", "restore", "--location", location)
    assert list(deployment.download_values(phone)) == ["note/1", "note/2", "note/3", "note/last"]
    assert deployment.run_command("cluster", "show-archive")["schedule"] == {"interval_s": 1, "keep_count": 2}
    wait_for_backups(deployment, 2)
    end_schedule(deployment)
    assert deployment.run_command("cluster", "verify-backup", "--location", location)["household_count"] == 1


def test_schedule_follows_a_moved_archive_and_starts_no_stopped_one(deployment: Deployment) -> None:
    location, next_location = start_archived_cluster(deployment), deployment.directory / "moved"
    next_location.mkdir()
    deployment.run_command("cluster", "schedule-backups", "--every=1s", "--keep=2")
    deployment.run_command("cluster", "move-archive", "--location", next_location)
    wait_for_backups(deployment, 1)
    backups = list_backups(deployment, location)
    wait_for_backups(deployment, 2)
    assert list_backups(deployment, location) == backups
    assert min(list_backups(deployment, next_location)) > max(backups)

    deployment.run_command("cluster", "stop-archive")
    wait_until(lambda: "no archive" in (get_runs(deployment)["last_error"] or ""))
    assert deployment.run_command("cluster", "show-archive")["location"] is None
    deployment.run_command("cluster", "backup", "--location", next_location)
    wait_for_backups(deployment, 1)


def test_backups_that_miss_a_shard_keep_its_last_copy(deployment: Deployment) -> None:
    location = deployment.directory / "backups"
    location.mkdir()
    deployment.init_cluster("--replication-factor=1")
    deployment.start_cluster()
    nodes = {shard["shard"]: shard["nodes"][0] for shard in deployment.run_command("cluster", "list-shards")["shards"]}
    household_count = 0
    while nodes:
        household_count += 1
        nodes.pop(int(deployment.create_household().partition("-")[0]), None)
    deployment.run_command("cluster", "backup", "--location", location)

    def has_metadata_group(node: int) -> bool:
        replicas = deployment.send_request("GET", f"https://{deployment.get_host(node)}:7401/v1/admin/node").json()
        return any(replica["shard"] == METADATA_SHARD for replica in replicas["replicas"])

    deployment.run_command("cluster", "schedule-backups", "--every=1s", "--keep=1")
    deployment.kill_process(f"node-{next(node for node in NODE_IDS if not has_metadata_group(node))}")
    wait_until(lambda: "misses 1 unavailable" in (get_runs(deployment)["last_error"] or ""))
    wait_until(lambda: list_backups(deployment, location) == [get_runs(deployment)["last_backup"]])
    verification = deployment.run_command("cluster", "verify-backup", "--location", location)
    assert verification["household_count"] == household_count
