"""The backup directory hangs, as a hard NFS mount of a dead server does. The operator runs `stop-archive` and backs up
elsewhere. With --control the directory is only empty.

Needs `unshare` and /dev/fuse. --exhaust shows the state after about 77 minutes: it makes each node open the hung
location 520 more times through the admin API, and then checks the cloud service.
"""

import contextlib
import ctypes
import json
import os
import socket
import sys
import time
from pathlib import Path

from common import CLEANUP, IS_CONTROL, Cluster, SetupError, WebhookTarget, run_test

if "HAS_MOUNT_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})
LIBC, MNT_DETACH, OBSERVATION_S = ctypes.CDLL(None, use_errno=True), 2, 60


def mount_over(path):
    """A FUSE mount whose requests nobody answers blocks every access."""
    arguments = (b"tmpfs", 0, b"")
    if not IS_CONTROL:
        descriptor = os.open("/dev/fuse", os.O_RDWR)
        CLEANUP.callback(os.close, descriptor)
        arguments = (
            b"fuse",
            0,
            f"fd={descriptor},rootmode=40000,user_id={os.getuid()},group_id={os.getgid()}".encode(),
        )
    if LIBC.mount(b"none", bytes(path), *arguments) != 0:
        raise SetupError(f"mount failed with errno {ctypes.get_errno()}")
    CLEANUP.callback(LIBC.umount2, bytes(path), MNT_DETACH)


def count_blocked_threads(cluster):
    blocked_count = 0
    for process in cluster.processes.values():
        for path in Path(f"/proc/{process.pid}/task").glob("*/stat"):
            with contextlib.suppress(OSError):
                blocked_count += path.read_text().rsplit(")", 1)[1].split()[0] == "D"
    return blocked_count


def sample_blocked_threads(cluster):
    """The minimum of several samples excludes threads that wait for an ordinary disk write."""
    return min(time.sleep(0.1) or count_blocked_threads(cluster) for _ in range(10))


def exhaust_pools(cluster, location):
    token, body = (cluster.directory / "admin.token").read_text().strip(), json.dumps({"location": str(location)})
    request = (
        f"POST /v1/admin/backups/list HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n"
        f"Content-Length: {len(body)}\r\n\r\n{body}"
    )
    for node in cluster.nodes * 520:
        with socket.create_connection(tuple(node["http_address"].split(":"))) as connection:
            connection.sendall(request.encode())
            time.sleep(0.01)


def test(root):
    old_location, new_location, target, cluster = root / "old", root / "new", WebhookTarget(), Cluster(root)
    old_location.mkdir()
    new_location.mkdir()
    cluster.add_webhook("pay", f"http://127.0.0.1:{target.port}/", "timeout_s = 5")
    household = cluster.start().create_household()
    cluster.run("cluster", "backup", "--location", old_location)
    mount_over(old_location)
    cluster.run("cluster", "stop-archive")
    cluster.run("cluster", "backup", "--location", new_location)
    if "--exhaust" in sys.argv:
        exhaust_pools(cluster, old_location)
        cluster.submit_webhook(household, "payment-1", "pay")
        outcome = cluster.poll_outcome(household, "payment-1", 30)
        return outcome == "succeeded", (
            f"expected a webhook; got outcome {outcome}, archive lag "
            f"{cluster.get_archive_lag_ms()} ms, healthy: {cluster.is_healthy()}"
        )
    time.sleep(10)
    initial_count = sample_blocked_threads(cluster)
    time.sleep(OBSERVATION_S)
    added_count = sample_blocked_threads(cluster) - initial_count
    return added_count <= 2, (
        f"expected a bounded number of blocked threads; got {initial_count}, and {added_count} more "
        f"in {OBSERVATION_S} s (Tokio's blocking pool has 512)"
    )


run_test(test)
