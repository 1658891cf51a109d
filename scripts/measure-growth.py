#!/usr/bin/env python3
"""Times the commands and the HTTP endpoints at a usual size and at ten times it, in each dimension of a household.

It starts a cluster of its own, and prints one Markdown table for each dimension, with seconds, peak memory and the
ratio of the times. Keys and request ids are in random order. Each device process has a memory limit, and an operation
that fails makes the exit code 1. It needs Linux, GNU time and prlimit.
"""

import argparse
import contextlib
import http.client
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

# Seconds and peak megabytes, or None after a failure.
Measurement = tuple[float, float] | None

TIMEOUT = "--timeout=1200"
POLICY = {"kinds": {"timer": {"consistency": "local"}, "*": {}}}
CLIENT_COUNT = 4
PAGING_TIMEOUT_S = 200
BUDGET_ARGUMENTS = "budget set weekly --limit=1000000 --currency=EUR --period=week --escrow=60000"


@contextlib.contextmanager
def run_in_background(command: list[str], ready_path: Path) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            while not (ready_path.exists() and ready_path.stat().st_size > 0):
                if process.poll() is not None:
                    raise RuntimeError(f"{command!r} exited with status {process.returncode}")
                time.sleep(0.05)
            yield process
        finally:
            process.terminate()


def read_peak_mb(pid: int) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1000


def list_nodes() -> list[dict[str, Any]]:
    return json.loads(Path("cluster/cluster.json").read_text())["nodes"]


def generate_name() -> str:
    return f"{random.getrandbits(64):016x}"


def iterate_until_timeout() -> Iterator[None]:
    deadline = time.monotonic() + PAGING_TIMEOUT_S
    while time.monotonic() < deadline:
        yield
    raise TimeoutError(f"the last page did not arrive within {PAGING_TIMEOUT_S} s")


class HttpClient:
    def __init__(self, address: str, base_path: str, token: str) -> None:
        self.connection = http.client.HTTPConnection(address)
        self.base_path, self.headers = base_path, {"authorization": f"Bearer {token}"}

    def post(self, operation: str, **parameters: Any) -> bytes:
        self.connection.request("POST", f"{self.base_path}/{operation}", json.dumps(parameters).encode(), self.headers)
        response = self.connection.getresponse()
        body = response.read()
        if response.status != 200:
            raise RuntimeError(f"{operation} returned status {response.status}: {body[:300]!r}")
        return body

    # Neither method decodes the items, because that would measure Python.
    def read_pages(self, operation: str, **parameters: Any) -> None:
        page = None
        for _ in iterate_until_timeout():
            _, separator, rest = self.post(operation, page=page, **parameters).rpartition(b',"next_page":')
            if not separator:
                return
            page = json.loads(rest[:-1])

    def read_changes(self, cursor: str) -> None:
        page = {"cursor": cursor}
        for _ in iterate_until_timeout():
            page = json.loads(b'{"cursor":' + self.post("changes", after=page["cursor"]).rpartition(b',"cursor":')[2])
            if not page["has_more"]:
                return


class Household:
    """A household with three devices, of which the laptop writes the data."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.limited_program = ["prlimit", f"--data={options.memory_limit_mb * 10**6}", options.program]
        self.results: dict[str, Measurement] = {}
        self.id = self.call("household", "create", "--cluster=cluster", "--name=growth")["household"]
        self.call("household", "quota", "--cluster=cluster", f"--household={self.id}", "--set=4000000000")
        self.laptop, self.phone, self.tablet = map(self.join_device, ["laptop", "phone", "tablet"])
        self.call("policy", "set", self.write_lines([POLICY]), self.laptop)
        self.call(*BUDGET_ARGUMENTS.split(), self.laptop)
        self.initial_cursor = json.loads(self.connect_to_cloud().post("changes"))["cursor"]

    def call(self, *arguments: str) -> Any:
        return json.loads(subprocess.check_output([self.options.program, *arguments, "--json"]))

    def join_device(self, name: str) -> str:
        """Returns the device's option `--dir`."""
        options = ["--cluster=cluster", f"--household={self.id}", "--member=gisela", "--role=owner"]
        device = f"--dir={self.id}-{name}"
        self.call("join", device, f"--name={name}", self.call("household", "invite", *options)["invite"])
        return device

    def write_lines(self, documents: Iterable[Any]) -> str:
        with open(path := f"{self.id}-{generate_name()}.jsonl", "w") as file:
            file.writelines(json.dumps(document) + "\n" for document in documents)
        return path

    def build_line(self, key: str) -> dict[str, Any]:
        return {"key": key, "value": random.randbytes(self.options.value_bytes // 2).hex()}

    def connect_to_cloud(self) -> HttpClient:
        address = list_nodes()[0]["http_address"]
        return HttpClient(address, f"/v1/households/{self.id}", Path("cluster/service.token").read_text().strip())

    @contextlib.contextmanager
    def run_daemon(self, device: str, is_online: bool = False) -> Iterator[tuple[int, Callable[[], HttpClient]]]:
        path = Path(device.removeprefix("--dir="), "daemon.json")
        command = [*self.limited_program, "serve", device, *([] if is_online else ["--offline"])]
        with run_in_background(command, path) as daemon:
            endpoint = json.loads(path.read_text())
            yield daemon.pid, lambda: HttpClient(endpoint["http_address"], "/v1", endpoint["token"])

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
        with self.run_daemon(self.laptop, is_online=True) as (pid, connect), ThreadPoolExecutor(CLIENT_COUNT) as executor:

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
            "put": lambda: client.post("put", key=f"new/{server}", value="value"),
            "delete": lambda: client.post("delete", key=f"new/{server}"),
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
DIMENSIONS: dict[str, tuple[int, Callable[[Household, int], None]]] = {
    "items": (110_000, Household.add_items),
    "overwrites": (20_000, Household.add_overwrites),
    "concurrent-versions": (200, Household.add_concurrent_versions),
    "devices": (6, Household.add_devices),
    "opens": (400, Household.add_opens),
    "actions": (9_000, Household.add_actions),
}


def measure_dimension(dimension: str, options: argparse.Namespace) -> bool:
    """Prints the table of `dimension`, and returns whether every operation succeeded."""
    usual_count, add_data = DIMENSIONS[dimension]
    counts, columns = [round(usual_count * factor) for factor in options.factors], []
    for count in counts:
        household = Household(options)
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
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath, help="the homestate binary")
    parser.add_argument("--dimensions", nargs="+", choices=DIMENSIONS, default=list(DIMENSIONS))
    parser.add_argument("--factors", type=float, nargs="+", default=[1, 10], help="multiples of the usual size")
    parser.add_argument("--value-bytes", type=int, default=400)
    parser.add_argument("--memory-limit-mb", type=int, default=256, help="RLIMIT_DATA, which counts thread stacks")
    options = parser.parse_args()
    random.seed(1)
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        os.environ["XDG_STATE_HOME"] = f"{directory}/state"
        command = [options.program, "cluster", "up", "--dir=cluster"]
        with run_in_background(command, Path("cluster/cluster.json")):
            successes = [measure_dimension(dimension, options) for dimension in options.dimensions]
    sys.exit(0 if all(successes) else 1)


if __name__ == "__main__":
    main()
