#!/usr/bin/env python3
"""Times the device commands at a usual size and at ten times it, with keys in random order.

Usage: measure-growth.py HOMESTATE [--items N...] [--value-bytes N]

It starts a cluster of its own, and prints a Markdown table of seconds and peak memory. Through a daemon, the memory is
the larger of the command's and the daemon's. It needs Linux and GNU time.
"""

import argparse
import contextlib
import json
import os
import random
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Measurement = tuple[float, float]


def wait_for_file(path: Path, process: subprocess.Popen[bytes]) -> None:
    while not (path.exists() and path.stat().st_size > 0):
        if process.poll() is not None:
            raise RuntimeError(f"{process.args!r} exited with status {process.returncode}")
        time.sleep(0.05)


@contextlib.contextmanager
def run_in_background(command: list[str], ready_path: Path) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            wait_for_file(ready_path, process)
            yield process
        finally:
            process.terminate()


def write_items(path: Path, item_count: int, value_bytes: int) -> None:
    generator = random.Random(item_count)
    with path.open("w") as file:
        for _ in range(item_count):
            key, value = f"item/{generator.getrandbits(64):016x}", generator.randbytes(value_bytes // 2).hex()
            file.write(json.dumps({"key": key, "value": value}) + "\n")


def read_peak_mb(pid: int) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1000


def measure_http_pages(device: str, limit: int) -> float:
    endpoint, page, start_time = json.loads(Path(device, "daemon.json").read_text()), None, time.monotonic()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while True:
        url, body = f"http://{endpoint['http_address']}/v1/list", json.dumps({"limit": limit, "page": page}).encode()
        request = urllib.request.Request(url, body, {"authorization": f"Bearer {endpoint['token']}"})
        # Decoding the items would measure Python.
        _, separator, rest = opener.open(request).read().rpartition(b',"next_page":')
        if not separator:
            return time.monotonic() - start_time
        page = json.loads(rest[:-1])


class Household:
    def __init__(self, program: str) -> None:
        self.program = program
        self.results: dict[str, Measurement] = {}
        self.id = self.call("household", "create", "--cluster=cluster", "--name=growth")["household"]

    def call(self, *arguments: str) -> Any:
        return json.loads(subprocess.check_output([self.program, *arguments, "--json"]))

    def join_device(self, name: str) -> str:
        options = ["--cluster=cluster", f"--household={self.id}", "--member=gisela", "--role=owner"]
        directory = f"{self.id}-{name}"
        self.call("join", f"--dir={directory}", f"--name={name}", self.call("household", "invite", *options)["invite"])
        return directory

    def measure_command(self, name: str, device: str, *arguments: str) -> None:
        command = ["time", "-f%M", "-omemory", self.program, *arguments, f"--dir={device}", "--json"]
        start_time = time.monotonic()
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        self.results[name] = (time.monotonic() - start_time, int(Path("memory").read_text()) / 1000)

    @contextlib.contextmanager
    def measure_daemon(self, name: str, device: str) -> Iterator[None]:
        """Adds the peak memory of a new daemon to the result `name`."""
        command = [self.program, "serve", "--offline", f"--dir={device}"]
        with run_in_background(command, Path(device, "daemon.json")) as daemon:
            yield
            seconds, peak_mb = self.results[name]
            self.results[name] = (seconds, max(peak_mb, read_peak_mb(daemon.pid)))

    def measure_all(self) -> dict[str, Measurement]:
        laptop, phone, tablet = map(self.join_device, ["laptop", "phone", "tablet"])
        self.measure_command("import", laptop, "import", "items.jsonl")
        self.measure_command("status, all unsynced", laptop, "status")
        self.measure_command("sync, upload", laptop, "sync", "--timeout=600")
        self.measure_command("sync, download", phone, "sync", "--timeout=600")
        for command in ["sync", "status", "get a", "put a b", "list", "export", "verify", "compact"]:
            self.measure_command(command, phone, *command.split())
        for device, command in [(phone, "list"), (phone, "export"), (tablet, "import items.jsonl")]:
            name = f"{command.split()[0]}, daemon"
            with self.measure_daemon(name, device):
                self.measure_command(name, device, *command.split())
        for limit in [1000, 10_000]:
            with self.measure_daemon(name := f"HTTP list, limit {limit}", phone):
                self.results[name] = (measure_http_pages(phone, limit), 0)
        self.measure_command("sync, every item in conflict", tablet, "sync", "--timeout=600")
        self.measure_command("conflicts", tablet, "conflicts")
        return self.results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("--items", type=int, nargs="+", default=[110_000, 1_100_000])
    parser.add_argument("--value-bytes", type=int, default=400)
    arguments = parser.parse_args()
    item_counts, columns = arguments.items, []
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        os.environ["XDG_STATE_HOME"] = f"{directory}/state"
        with run_in_background([arguments.program, "cluster", "up", "--dir=cluster"], Path("cluster/cluster.json")):
            for item_count in item_counts:
                write_items(Path("items.jsonl"), item_count, arguments.value_bytes)
                columns.append(Household(arguments.program).measure_all())
    print("| Command | " + " | ".join(f"{item_count:,} items" for item_count in item_counts) + " |")
    print("|---" * (1 + len(item_counts)) + "|")
    for name in columns[0]:
        print(f"| {name} | " + " | ".join("{:.2f} s, {:.0f} MB".format(*column[name]) for column in columns) + " |")


if __name__ == "__main__":
    main()
