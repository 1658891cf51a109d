"""Runs nodes from join secrets, each on a loopback address of its own. Needs `homestate` and `haproxy` on PATH."""

import json
import os
import random
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import requests
from requests.adapters import HTTPAdapter

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
TIMEOUT_S = 120
NODE_IDS = [1, 2, 3]


def wait_until(condition: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.1)
    return result


class SourceAddressAdapter(HTTPAdapter):
    def __init__(self, source_host: str) -> None:
        self.source_host = source_host
        super().__init__()

    def init_poolmanager(self, *arguments: Any, **options: Any) -> None:
        super().init_poolmanager(*arguments, source_address=(self.source_host, 0), **options)


class Deployment:
    """A cluster directory, and the processes that a test has started."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.cluster_directory = directory / "cluster"
        self.network = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
        self.balancer_host = self.get_host(100)
        self.client_host = self.get_host(200)
        # Further lines for the settings of the nodes that start from now on.
        self.settings = ""
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("HOMESTATE_")}
        self.environment["XDG_STATE_HOME"] = str(directory / "state")

    def get_host(self, number: int) -> str:
        return f"{self.network}.{number}"

    def run_program(self, *arguments: object, exit_code: int = 0) -> Any:
        command = ["homestate", *map(str, arguments), "--json"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, env=self.environment)
        assert result.returncode == exit_code, result
        return json.loads(result.stdout)

    def run_command(self, *arguments: object, exit_code: int = 0) -> Any:
        return self.run_program(*arguments, "--cluster", self.cluster_directory, exit_code=exit_code)

    def init_cluster(self, *options: object) -> None:
        nodes = [f"--node=zone-{node}={self.get_host(node)}" for node in NODE_IDS]
        self.run_program("cluster", "init", "--dir", self.cluster_directory, "--shards", 3, *nodes, *options)

    def write_join_secret(self, node: int) -> Path:
        path = self.directory / f"join-secret-{node}"
        path.write_text(self.run_command("cluster", "show-join-secret", "--node", node)["join_secret"] + "\n")
        return path

    def start_process(self, name: str, command: list[Any], environment: dict[str, str]) -> None:
        with (self.directory / f"{name}.log").open("a") as log:
            options = {"stdout": log, "stderr": log, "env": self.environment | environment}
            self.processes[name] = subprocess.Popen(list(map(str, command)), **options)

    def start_node(self, node: int, *options: object) -> None:
        settings = self.directory / f"settings-{node}.toml"
        lines = [f'listen_ip = "{self.get_host(node)}"', "shutdown_delay_ms = 0", "worker_thread_count = 2"]
        settings.write_text("\n".join([*lines, self.settings]))
        command = ["homestate", "server", "--join-secret-file", self.write_join_secret(node), "--settings", settings]
        command += ["--data-dir", self.directory / f"data-{node}", *options]
        self.start_process(f"node-{node}", command, {"HOMESTATE_LOG": "warn,homestate=info,homestate_server=debug"})

    def start_cluster(self, *options: object) -> None:
        for node in NODE_IDS:
            self.start_node(node, *options)
        self.run_command("cluster", "bootstrap")
        self.wait_until_ready(*NODE_IDS)

    def kill_process(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def read_log(self, node: int, message: str) -> list[dict[str, Any]]:
        lines = (self.directory / f"node-{node}.log").read_text().split("\n")[:-1]
        return [json.loads(line) for line in lines if f'"message":"{message}"' in line]

    def send_request(self, method: str, url: str, api: str = "admin", **options: Any) -> requests.Response:
        """Uses a new connection, from `client_host`."""
        token = (self.cluster_directory / f"{api}.token").read_text()
        headers = {"Authorization": f"Bearer {token}", **options.pop("headers", {})}
        with requests.Session() as session:
            session.trust_env, session.verify = False, str(self.cluster_directory / "ca.pem")
            for scheme in ["http://", "https://"]:
                session.mount(scheme, SourceAddressAdapter(self.client_host))
            return session.request(method, url, headers=headers, timeout=TIMEOUT_S, **options)

    def probe_node(self, node: int, path: str) -> int | None:
        try:
            return self.send_request("GET", f"https://{self.get_host(node)}:7401{path}").status_code
        except requests.ConnectionError:
            return None

    def wait_until_ready(self, *nodes: int) -> None:
        wait_until(lambda: all(self.probe_node(node, "/readyz") == 200 for node in nodes))

    def join_device(self, name: str, household: str) -> Path:
        invite = self.run_command("household", "invite", "--household", household, "--member=gisela", "--role=owner")
        self.run_program("join", "--dir", self.directory / name, "--name", name, invite["invite"])
        return self.directory / name

    def create_household(self) -> str:
        return self.run_command("household", "create", "--name", "Gisela")["household"]

    def upload_value(self, device: Path, key: str, value: str) -> None:
        self.run_program("put", "--dir", device, key, value)
        self.run_program("sync", "--dir", device)

    def download_values(self, device: Path) -> dict[str, str]:
        self.run_program("sync", "--dir", device)
        items = self.run_program("list", "--dir", device, "")["items"]
        return {item["key"]: item["versions"][0]["value"] for item in items}
