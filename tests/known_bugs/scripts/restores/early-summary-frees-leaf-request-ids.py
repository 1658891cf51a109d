"""The leaf returns its values, but not their summarized receipts. The control has too little data for a summary."""

import json
import shutil
import subprocess
import time

from common import (
    IS_CONTROL,
    Cluster,
    Violation,
    check_equal,
    post_json,
    require,
    run_script,
    start_process,
    wait_until,
)

QUOTA_BYTES = 1 << 20
WRITE_COUNT = 1500


def start_daemon(device):
    manifest = device.directory / "daemon.json"
    manifest.unlink(missing_ok=True)
    command = [device.binary, "serve", "--dir", device.directory]
    process = start_process(command, env=device.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_until(lambda: manifest.exists() and manifest.read_text().strip().endswith("}"), 60, "daemon.json")
    return process, json.loads(manifest.read_text())


def call_daemon(daemon, operation, **parameters):
    status, body = post_json(f"http://{daemon['http_address']}/v1/{operation}", daemon["token"], parameters)
    require(status == 200, f"{operation}: status {status}: {body}")
    return body


def put_once(daemon, index):
    return call_daemon(daemon, "put", key="health/steps", value=str(index), overwrite=True, request_id=f"put-{index}")


def retry_after_restore(root):
    cluster = Cluster(root, node_count=1)
    household, location = cluster.create_household(), cluster.create_location("backups")
    cluster.run("household", "quota", "--household", household, "--set", QUOTA_BYTES)
    cluster.call_service(household, "put", key="memory/large", value="x" * (1 if IS_CONTROL else 540_000))
    leaf = cluster.join_device(household, "watch", "--prefixes", "health/")
    cluster.run("cluster", "backup", "--location", location)
    shutil.copytree(location, root / "copy")

    process, daemon = start_daemon(leaf)
    answers = [put_once(daemon, index) for index in range(WRITE_COUNT)]
    call_daemon(daemon, "sync")
    time.sleep(2)
    call_daemon(daemon, "sync")
    process.terminate()
    process.wait(60)

    cluster.replace_all_disks()
    cluster.restore_without_archive(root / "copy")
    cluster.wait_until_healthy()
    wait_until(lambda: leaf.try_run("sync", "--timeout", 5).exit_code == 0, 60, "the leaf's sync")
    last_values = [str(WRITE_COUNT - 1)]
    require(cluster.get_values(household, "health/steps") == last_values, "the leaf did not return its last value")

    _, daemon = start_daemon(leaf)
    indexes = range(0, WRITE_COUNT, 10)
    repeated_count = sum(put_once(daemon, index) != answers[index] for index in indexes)
    call_daemon(daemon, "sync")
    values = cluster.get_values(household, "health/steps")
    if repeated_count:
        raise Violation(f"{repeated_count} of {len(indexes)} retries were stored again; the item has {values}")
    check_equal(values, last_values, "the item after the retries")


run_script(retry_after_restore)
