"""Python's `Device.close` returns before the store is released if another thread is in `watch`. Needs
HOMESTATE_PYTHON."""

import os
import subprocess

from common import IS_CONTROL, require, run_test

PROGRAM = """
import contextlib, sys, threading, time
from homestate import Device, HomestateError, LockedError

def watch_rules(device):
    with contextlib.suppress(HomestateError):
        for _ in device.watch("rule/") if sys.argv[2] == "watch" else ():
            pass

locked_count = 0
for _ in range(10):
    device = Device(sys.argv[1])
    watcher = threading.Thread(target=watch_rules, args=(device,))
    watcher.start()
    time.sleep(0.05)
    device.close()
    try:
        Device(sys.argv[1]).close()
    except LockedError:
        locked_count += 1
    watcher.join()
print(locked_count)
"""


def test(cluster):
    laptop = cluster.join_device("laptop")
    command = [os.environ["HOMESTATE_PYTHON"], "-c", PROGRAM, laptop.directory, "idle" if IS_CONTROL else "watch"]
    result = subprocess.run(command, env=laptop.env, capture_output=True, text=True, timeout=100)
    require(result.returncode == 0, result.stderr)
    if int(result.stdout):
        return f"expected the store to open after close() in 10 of 10 trials; got LockedError in {int(result.stdout)}"


run_test(test)
