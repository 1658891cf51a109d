# Known issue, rank 1: A crash interrupts an offline spend, the store synchronizes while its guard is unmounted, and it
# is then restored. It can spend that amount again, which `overdraft` shows.
"""A store uploads a spend that its rollback guard lacks, while that guard is absent. The guard returns, the store is
restored, and it spends the amount again.

The process is killed at its write of the guard. In the control the guard is present at the upload.
"""

import json
import shutil
import signal
import subprocess
from pathlib import Path

from common import IS_CONTROL, Cluster, Device, require, run_scenario, wait_until

LIMIT = 1000
CRASH_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/guards/")) raise(SIGKILL);
    return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}
"""


def build_purchase(request_id: str) -> dict[str, object]:
    return {"request_id": request_id, "kind": "buy", "spend": {"budget": "weekly", "amount": LIMIT}}


def crash_during_spend(device: Device) -> None:
    library = device.cluster.root / "crash.so"
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"]
    subprocess.run(command, input=CRASH_LIBRARY_SOURCE, text=True, check=True)
    device.environment["LD_PRELOAD"] = str(library)
    action = json.dumps(build_purchase("first"))
    device.run_command("action", "submit", "-", "--offline", stdin=action, exit_codes=(-signal.SIGKILL,))
    del device.environment["LD_PRELOAD"]


def replace_directory(directory: Path, source: Path) -> None:
    shutil.rmtree(directory)
    shutil.copytree(source, directory)


def upload_without_guard(cluster: Cluster) -> tuple[bool, str, str]:
    cluster.start_nodes()
    cluster.create_household()
    phone, watch = cluster.join_device("phone"), cluster.join_device("watch")
    phone.set_policy({"kinds": {"buy": {"consistency": "escrow", "budget": "weekly"}}})
    phone.set_budget("weekly", LIMIT, escrow=LIMIT)
    phone.run_command("budget", "split", "weekly", f"{phone.id}={LIMIT}")

    def has_whole_share() -> bool:
        watch.run_command("sync")
        phone.run_command("sync")
        return phone.run_command("budget", "show", "weekly")["local_share"] == LIMIT

    wait_until(has_whole_share, 60, "the phone's share")
    guard_volume = Path(phone.environment["XDG_STATE_HOME"])
    backup = shutil.copytree(phone.directory, cluster.root / "backup")
    crash_during_spend(phone)
    if IS_CONTROL:
        phone.run_command("sync")
    else:
        # As an unmount and a mount, which hides what was written in between.
        unmounted = guard_volume.rename(cluster.root / "unmounted")
        phone.run_command("sync")
        shutil.rmtree(guard_volume)
        unmounted.rename(guard_volume)
    replace_directory(phone.directory, backup)
    watch.run_command("sync")
    require(watch.get_status("first")["state"] == "committed", "the interrupted spend has not committed")
    state = phone.submit_action(build_purchase("second"), "--offline")["state"]
    return state == "held", "a second spend that is held", state


run_scenario(upload_without_guard)
