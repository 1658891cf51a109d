"""What the measurement scripts share: a cluster on loopback, a household in it, and an HTTP client."""

import argparse
import contextlib
import http.client
import json
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

POLICY = {"kinds": {"timer": {"consistency": "local"}, "*": {}}}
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


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("program", type=os.path.abspath, help="the homestate binary")
    parser.add_argument("--value-bytes", type=int, default=400)
    parser.add_argument("--memory-limit-mb", type=int, default=256, help="RLIMIT_DATA, which counts thread stacks")
    return parser


@contextlib.contextmanager
def run_cluster(program: str) -> Iterator[None]:
    """Starts three nodes in a temporary directory, which becomes the working directory."""
    random.seed(1)
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        cleanup.callback(os.chdir, os.getcwd())
        os.chdir(directory)
        os.environ["XDG_STATE_HOME"] = f"{directory}/state"
        with run_in_background([program, "cluster", "up", "--dir=cluster"], Path("cluster/cluster.json")):
            yield
