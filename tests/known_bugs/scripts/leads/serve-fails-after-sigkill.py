"""`serve` exits with "a daemon already runs" after that daemon was killed and reaped.

Trigger: the SIGKILL arrives while a handler is between fork and exec. strace delays that exec by 1 s, as a slow disk or
a loaded scheduler does. In the control the SIGKILL follows the exec."""

import json
import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, check_equal, run_script, start_process, wait_until


def list_children(pid):
    return [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]


def run_scenario(root):
    cluster = Cluster(root)
    hub = cluster.join_device(cluster.create_household(), "hub")
    daemon, endpoint = hub.start_daemon("--exec", "exec sleep 2")
    start_process(
        [
            "strace",
            "-qq",
            "-f",
            "-o",
            os.devnull,
            "-e",
            "trace=execve",
            "-e",
            "inject=execve:delay_enter=1000000",
            "-p",
            daemon.pid,
        ]
    )
    time.sleep(2)
    (root / "action.json").write_text(json.dumps({"request_id": "payment-1", "kind": "pay", "executor": "device"}))
    start_process(
        [BINARY, "action", "submit", root / "action.json", "--dir", hub.directory],
        env=hub.env,
        stderr=subprocess.DEVNULL,
    )
    (child,) = wait_until(lambda: list_children(daemon.pid), 30, "the handler's fork")
    if IS_CONTROL:
        wait_until(lambda: os.readlink(f"/proc/{child}/exe") != BINARY, 30, "the handler's exec")
    daemon.kill()
    daemon.wait()
    _, endpoint = hub.start_daemon()
    time.sleep(4)
    check_equal("started" if endpoint else "exited", "started", "`serve` after the previous daemon's exit")


run_script(run_scenario)
