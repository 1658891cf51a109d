# Known issue, rank 2: A node that is paused inside the system call that sends a webhook completes it after `restore
# --take-over`.
"""A node that is paused inside the system call that sends a webhook completes it after `restore --take-over`.

A preloaded library stops the process at the start of that call. The control pauses it one call earlier, at `connect`.
"""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from common import (
    BINARY,
    IS_CONTROL,
    WEBHOOK_PORT,
    Cluster,
    WebhookTarget,
    check_equal,
    run_cli,
    run_script,
    wait_until,
)

SOURCE = """
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t send(int socket, const void *bytes, size_t count, int flags) {
    if (!IS_CONTROL && memmem(bytes, count, "webhook-id", 10)) raise(SIGSTOP);
    return syscall(SYS_sendto, socket, bytes, count, flags, NULL, 0);
}

int connect(int socket, __CONST_SOCKADDR_ARG address, socklen_t length) {
    if (IS_CONTROL && address.__sockaddr_in__->sin_port == htons(PORT)) raise(SIGSTOP);
    return syscall(SYS_connect, socket, address, length);
}
"""


def run_scenario(root):
    library, target = root / "pause.so", WebhookTarget()
    definitions = [f"-DIS_CONTROL={int(IS_CONTROL)}", f"-DPORT={WEBHOOK_PORT}"]
    command = ["cc", "-shared", "-fPIC", *definitions, "-x", "c", "-", "-o", library]
    subprocess.run(command, input=SOURCE, text=True, check=True)
    replaced = Cluster(root, node_count=1, webhook_target=target, env={**os.environ, "LD_PRELOAD": str(library)})
    successor = Cluster(root, "successor", base_port=22000, node_count=1)
    # A restore needs a directory of the archive's lineage, and a cluster's first one follows from its authority.
    successor.stop_nodes()
    shutil.rmtree(successor.directory)
    run_cli(
        BINARY,
        "cluster",
        "init",
        "--dir",
        successor.directory,
        "--from",
        replaced.directory,
        "--node",
        "a=127.0.0.1:22000",
    )
    successor.node_ids = [2]
    successor.start_nodes()
    location, household = replaced.create_location("backups"), replaced.create_household()
    replaced.run("cluster", "backup", "--location", location)
    action = {"request_id": "paused", "kind": "book", "executor": "cloud"}
    replaced.call_service(household, "action/submit", action=action, timeout_s=0)
    node = replaced.processes[1]
    wait_until(lambda: "(stopped)" in Path(f"/proc/{node.pid}/status").read_text(), 30, "the paused node")
    successor.run("cluster", "restore", "--location", location, "--take-over")
    node.send_signal(signal.SIGCONT)
    time.sleep(5)
    check_equal(target.request_ids, [], "the webhooks of the replaced cluster")


run_script(run_scenario)
