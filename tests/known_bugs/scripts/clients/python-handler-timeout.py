# Needs 1 core for 330 s.
"""After 300 s a running Python handler is `unknown`, and neither `close` nor the exit waits for it. Needs
HOMESTATE_PYTHON."""

import os
import subprocess

from common import IS_CONTROL, require, run_test

PROGRAM = """
import sys, time
from homestate import Action, Device, Executor

def book_flight(effect):
    time.sleep(int(sys.argv[2]))
    print("handler-returned", flush=True)

with Device(sys.argv[1]) as device:
    device.set_effect_handler(book_flight)
    device.submit_action(Action("trip-1", "book_flight", executor=Executor.DEVICE), timeout_s=900)
print("closed", flush=True)
"""


def test(cluster):
    laptop = cluster.join_device("laptop")
    command = [os.environ["HOMESTATE_PYTHON"], "-c", PROGRAM, laptop.directory, "60" if IS_CONTROL else "305"]
    result = subprocess.run(command, env=laptop.env, capture_output=True, text=True, timeout=360)
    require(result.returncode == 0, result.stderr)
    events, outcome = result.stdout.split(), laptop.get_action("trip-1").get("outcome")
    if events != ["handler-returned", "closed"]:
        return f"expected the events ['handler-returned', 'closed']; got {events} and outcome {outcome}"


run_test(test)
