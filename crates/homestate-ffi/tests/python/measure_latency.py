"""Prints the median and p99 time of each Python call: measure_latency.py CLUSTER_DIRECTORY.

The stores and the calls are those of crates/homestate-cli/tests/end_to_end/latency.rs.
"""

import os
import random
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from typing import Any

from conftest import run_admin_command

import homestate


def format_key(index: int) -> str:
    return f"item/{index // 20:05}/{index % 20:02}"


def measure_calls(call: Callable[[Any], object], inputs: Iterable[Any]) -> str:
    durations = []
    for argument in inputs:
        started_at_ns = time.perf_counter_ns()
        call(argument)
        durations.append((time.perf_counter_ns() - started_at_ns) // 1000)
    durations.sort()
    return f"{durations[len(durations) // 2]} / {durations[len(durations) * 99 // 100]}"


def measure_store(directory: str, item_count: int) -> None:
    household = run_admin_command("create", "--name", "latency")["household"]
    invite = run_admin_command("invite", "--household", household, "--member", "gisela", "--role", "owner")["invite"]
    with homestate.Device.join(f"{directory}/store", "laptop", invite, guard_directory=f"{directory}/guard") as device:
        for start in range(0, item_count, 1000):
            with device.begin_transaction() as transaction:
                for index in range(start, start + 1000):
                    transaction.put(format_key(index), "".join(random.choices("abcdefgh", k=250)))
        device.sync()
        device.set_background_sync(True)
        keys = [format_key(random.randrange(item_count)) for _ in range(2000)]
        actions = [
            homestate.Action(str(index), "gated", reads=[device.get(key)]) for index, key in enumerate(keys[:200])
        ]
        gated = measure_calls(device.submit_action, actions)
        put = measure_calls(lambda key: device.put(f"new/{key}", "a" * 250), keys)
        get = measure_calls(device.get, keys)
        listed = measure_calls(device.list, [key[:-2] for key in keys])
        print(f"| Python, {item_count} items | {put} | {get} | {listed} | {gated} |")


if __name__ == "__main__":
    os.environ["HOMESTATE_CLUSTER"] = sys.argv[1]
    for item_count in (1_000, 200_000):
        with tempfile.TemporaryDirectory() as directory:
            measure_store(directory, item_count)
