"""Needs `homestate` on PATH. Each module gets a cluster of its own, on loopback."""

import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
import requests

TIMEOUT_S = 90


def wait_until(condition: Callable[[], Any]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.05)


def run_command(*arguments: object, exit_code: int = 0, stdin: Any = None) -> Any:
    command = ["homestate", *map(str, arguments), "--json"]
    result = subprocess.run(command, input=json.dumps(stdin), capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == exit_code, result
    return json.loads(result.stdout)


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
        self.urls = [f"http://{node['http_address']}" for node in self.nodes]
        self.session = requests.Session()
        self.session.trust_env = False

    def run_command(self, *arguments: object, exit_code: int = 0, stdin: Any = None) -> Any:
        return run_command(*arguments, "--cluster", self.directory, exit_code=exit_code, stdin=stdin)

    def read_token(self, api: str) -> str:
        return (self.directory / f"{api}.token").read_text().strip()

    def send_request(self, token: str, method: str, path: str, node: int = 0, **options: Any) -> requests.Response:
        headers = {"Authorization": f"Bearer {token}", **options.pop("headers", {})}
        return self.session.request(method, self.urls[node] + path, headers=headers, timeout=TIMEOUT_S, **options)

    def list_statuses(self, token: str, method: str, path: str, **options: Any) -> set[int]:
        """Sends the request to each node, so that it is forwarded too."""
        return {self.send_request(token, method, path, node, **options).status_code for node in range(len(self.urls))}


@contextmanager
def run_process(*arguments: object, ready_file: Path) -> Iterator[None]:
    with subprocess.Popen(["homestate", *map(str, arguments)], stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: ready_file.exists() or process.poll() is not None)
            yield
        finally:
            process.terminate()


@contextmanager
def run_cluster(directory: Path) -> Iterator[Cluster]:
    with run_process("cluster", "up", "--dir", directory, "--shards", 3, ready_file=directory / "cluster.json"):
        yield Cluster(directory)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))
    with run_cluster(tmp_path_factory.mktemp("cluster")) as running:
        yield running
