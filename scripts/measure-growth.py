#!/usr/bin/env python3
"""Times the commands and the HTTP endpoints at a usual size and at ten times it, in each dimension of a household.

It starts a cluster of its own, and prints one Markdown table for each dimension, with seconds, peak memory and the
ratio of the times. Keys and request ids are in random order. Each device process has a memory limit, and an operation
that fails makes the exit code 1. It needs Linux, GNU time and prlimit.
"""

import argparse
import http.client
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from local_household import (
    BUDGET_ARGUMENTS,
    Household,
    HttpClient,
    create_parser,
    generate_name,
    list_nodes,
    read_peak_mb,
    run_cluster,
)

# Seconds and peak megabytes, or None after a failure.
Measurement = tuple[float, float] | None

TIMEOUT = "--timeout=1200"
CLIENT_COUNT = 4


class MeasuredHousehold(Household):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options)
        self.results: dict[str, Measurement] = {}

    def measure_call(self, name: str, pids: list[int], call: Callable[[], Any]) -> None:
        """The memory is the largest of the processes `pids` and of the megabytes that `call` may return."""
        try:
            for pid in pids:
                Path(f"/proc/{pid}/clear_refs").write_text("5")
            start_time, result = time.monotonic(), call()
            seconds, command_mb = time.monotonic() - start_time, result if isinstance(result, float) else 0
            self.results[name] = (seconds, max([command_mb, *map(read_peak_mb, pids)]))
        except (OSError, IndexError, RuntimeError, http.client.HTTPException, subprocess.SubprocessError) as error:
            print(f"{name} failed: {error}", file=sys.stderr)
            self.results[name] = None

    def measure_command(self, name: str, *arguments: str, daemon_pid: int | None = None) -> None:
        def run_command() -> float:
            command = ["time", "-f%M", "-omemory", *self.limited_program, *arguments, "--json"]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
            return int(Path("memory").read_text()) / 1000

        self.measure_call(name, [daemon_pid] if daemon_pid else [], run_command)

    def add_items(self, count: int) -> None:
        path = self.write_lines(self.build_line(f"item/{generate_name()}") for _ in range(count))
        self.measure_command("import", "import", path, self.laptop)
        with self.run_daemon(self.tablet) as (pid, _):
            self.measure_command("import, daemon", "import", path, self.tablet, daemon_pid=pid)

    def add_overwrites(self, count: int) -> None:
        path = self.write_lines(self.build_line("item/a") for _ in range(count))
        self.measure_command("import", "import", path, self.laptop)

    def add_concurrent_versions(self, count: int) -> None:
        path = self.write_lines(self.build_line("item/a") | {"conflict": True} for _ in range(count))
        self.measure_command("import", "import", path, self.laptop)

    def add_devices(self, count: int) -> None:
        for index in range(count - 3):
            self.call("put", f"item/{generate_name()}", "value", device := self.join_device(f"device-{index}"))
            self.call("sync", device)

    def add_opens(self, count: int) -> None:
        for _ in range(count):
            self.call("put", f"item/{generate_name()}", "value", self.laptop)

    def add_actions(self, count: int) -> None:
        with (
            self.run_daemon(self.laptop, is_online=True) as (pid, connect),
            ThreadPoolExecutor(CLIENT_COUNT) as executor,
        ):

            def submit_actions(client: HttpClient) -> None:
                for _ in range(count // CLIENT_COUNT):
                    client.post("action/submit", action={"request_id": generate_name(), "kind": "timer"})

            clients = [connect() for _ in range(CLIENT_COUNT)]
            self.measure_call("daemon: submit them", [pid], lambda: list(executor.map(submit_actions, clients)))

    def measure_endpoints(self, server: str, pids: list[int], client: HttpClient) -> None:
        action = {"request_id": generate_name(), "kind": "timer"}
        calls = {
            "get": lambda: client.post("get", key="item/a"),
            "list": lambda: client.read_pages("list"),
            "list, limit 10,000": lambda: client.read_pages("list", limit=10_000),
            "changes from the start": lambda: client.read_changes(self.initial_cursor),
            "put": lambda: client.post("put", key=f"new/{server}", value="value", overwrite=True),
            "delete": lambda: client.post("delete", key=f"new/{server}", overwrite=True),
            "device/list": lambda: client.post("device/list"),
            "policy/show": lambda: client.post("policy/show"),
            "budget/list": lambda: client.post("budget/list"),
            "action/explain": lambda: client.post("action/explain", action=action),
            "action/submit": lambda: client.post("action/submit", action=action),
            "action/status": lambda: client.post("action/status", request_id=action["request_id"]),
            "action/list": lambda: client.read_pages("action/list"),
        }
        for name, call in calls.items():
            self.measure_call(f"{server}: {name}", pids, call)

    def measure_operations(self) -> None:
        laptop, phone, tablet = self.laptop, self.phone, self.tablet
        for command in ["status", "list"]:
            self.measure_command(f"{command}, before the upload", command, laptop)
        with self.run_daemon(laptop) as (pid, connect):
            self.measure_call("daemon: unsynced", [pid], lambda: connect().post("unsynced"))
        self.measure_command("sync, upload", "sync", TIMEOUT, laptop)
        self.measure_command("sync, empty", "sync", laptop)
        self.measure_command("sync, download", "sync", TIMEOUT, phone)
        action_path = self.write_lines([{"request_id": "trip", "kind": "book"}])
        local_path = self.write_lines([{"request_id": "eggs", "kind": "timer"}])
        commands = ["status", "get item/a", "put b c", "delete b", "list", "export", "device list", "policy show"]
        commands += [BUDGET_ARGUMENTS, "budget list", f"action explain {local_path}", f"action submit {action_path}"]
        commands += ["action status trip", "action cancel trip", "action report trip --outcome=succeeded"]
        for command in [*commands, "action list", "verify", "compact"]:
            words = command.split()
            name = " ".join(words[: 2 if words[0] in ["action", "budget", "device", "policy"] else 1])
            self.measure_command(name, *words, phone)
        self.measure_command("household inspect", "household", "inspect", "--cluster=cluster", f"--household={self.id}")
        with self.run_daemon(phone) as (pid, connect):
            for command in ["list", "export", "action list"]:
                self.measure_command(f"{command}, daemon", *command.split(), phone, daemon_pid=pid)
            self.measure_endpoints("daemon", [pid], connect())
        self.measure_endpoints("cloud", [node["pid"] for node in list_nodes()], self.connect_to_cloud())
        # The tablet has imported the same items, so this makes each a conflict.
        self.measure_command("sync, both ways", "sync", TIMEOUT, tablet)
        self.measure_command("conflicts", "conflicts", tablet)


# The usual size of each dimension, and the method that adds the data.
DIMENSIONS: dict[str, tuple[int, Callable[[MeasuredHousehold, int], None]]] = {
    "items": (110_000, MeasuredHousehold.add_items),
    "overwrites": (20_000, MeasuredHousehold.add_overwrites),
    "concurrent-versions": (200, MeasuredHousehold.add_concurrent_versions),
    "devices": (6, MeasuredHousehold.add_devices),
    "opens": (400, MeasuredHousehold.add_opens),
    "actions": (9_000, MeasuredHousehold.add_actions),
}


def measure_dimension(dimension: str, options: argparse.Namespace) -> bool:
    """Prints the table of `dimension`, and returns whether every operation succeeded."""
    usual_count, add_data = DIMENSIONS[dimension]
    counts, columns = [round(usual_count * factor) for factor in options.factors], []
    for count in counts:
        household = MeasuredHousehold(options)
        add_data(household, count)
        household.measure_operations()
        columns.append(household.results)
    print(f"\n| {dimension} | " + " | ".join(f"{count:,}" for count in counts) + " | Ratio |")
    print("|---" * (2 + len(counts)) + "|")
    for name in columns[0]:
        row = [column[name] for column in columns]
        cells = ["{:.3f} s, {:.0f} MB".format(*result) if result else "failed" for result in row]
        ratio = f"{row[-1][0] / row[0][0]:.1f}" if row[0] and row[-1] else ""
        print(f"| {name} | " + " | ".join([*cells, ratio]) + " |", flush=True)
    return all(all(column.values()) for column in columns)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--dimensions", nargs="+", choices=DIMENSIONS, default=list(DIMENSIONS))
    parser.add_argument("--factors", type=float, nargs="+", default=[1, 10], help="multiples of the usual size")
    options = parser.parse_args()
    with run_cluster(options.program):
        successes = [measure_dimension(dimension, options) for dimension in options.dimensions]
    sys.exit(0 if all(successes) else 1)


if __name__ == "__main__":
    main()
