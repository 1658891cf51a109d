# Known issue, rank 1: A crash keeps a debit out of the guard, and the store then synchronizes while the guard's volume
# is unmounted. If that returns and the store is restored, it spends the amount again.
"""A store uploads a transfer that its rollback guard lacks, while that guard is absent. The guard returns, the store is
restored, and it spends the amount again.

The process is killed at its write of the guard. In the control the guard is present at the upload.
"""

import shutil
import signal
import subprocess
from pathlib import Path

from common import IS_CONTROL, require, run_scenario, wait_until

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


def crash_during_transfer(donor, recipient):
    library = donor.cluster.root / "crash.so"
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"]
    subprocess.run(command, input=CRASH_LIBRARY_SOURCE, text=True, check=True)
    donor.environment["LD_PRELOAD"] = str(library)
    donor.run_command("budget", "transfer", "weekly", recipient.id, LIMIT, exit_codes=(-signal.SIGKILL,))
    del donor.environment["LD_PRELOAD"]


def spend_offline(device):
    """Returns the committed amount."""
    action = {"request_id": device.name, "kind": "buy", "spend": {"budget": "weekly", "amount": LIMIT}}
    return LIMIT if device.submit_action(action, "--offline")["state"] == "committed" else 0


def replace_directory(directory, source):
    shutil.rmtree(directory)
    shutil.copytree(source, directory)


def upload_without_guard(cluster):
    cluster.start_nodes()
    cluster.create_household()
    phone, watch = cluster.join_device("phone"), cluster.join_device("watch")
    phone.set_policy({"kinds": {"buy": {"consistency": "escrow", "budget": "weekly"}}})
    phone.set_budget("weekly", LIMIT, escrow=LIMIT)
    phone.run_command("budget", "split", "weekly", f"{phone.id}={LIMIT}")

    def has_whole_share():
        watch.run_command("sync")
        phone.run_command("sync")
        return phone.run_command("budget", "show", "weekly")["local_share"] == LIMIT

    wait_until(has_whole_share, 60, "the phone's share")
    guard_volume = Path(phone.environment["XDG_STATE_HOME"])
    backup = shutil.copytree(phone.directory, cluster.root / "backup")
    crash_during_transfer(phone, watch)
    if IS_CONTROL:
        phone.run_command("sync")
    else:
        # As an unmount and a mount, which hides what was written in between.
        unmounted = guard_volume.rename(cluster.root / "unmounted")
        phone.run_command("sync")
        replace_directory(guard_volume, unmounted)
    replace_directory(phone.directory, backup)
    watch.run_command("sync")
    total = spend_offline(watch) + spend_offline(phone)
    require(not IS_CONTROL or total >= LIMIT, "the watch did not get the transfer")
    return total <= LIMIT, f"offline spends of at most {LIMIT}", total


run_scenario(upload_without_guard)
