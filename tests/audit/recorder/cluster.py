"""Creates a cluster on loopback, and starts, stops and inspects its nodes."""

import itertools
import re
import signal
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from datetime import datetime, timezone
from pathlib import Path

from ..record import Json
from ..scenario import INITIAL_BUDGETS, POLICY
from . import identity_provider
from .options import FIRST_NODE_PORT, PLACEMENT, PLACEMENT_REGIONS, TOPOLOGIES, WEBHOOK_PORT
from .runner import Runner, Server, wait_until
from .transport import Response
from .webhook_target import write_new_secret

WEBHOOK_CONFIG = """
[webhooks."*"]
url = "http://127.0.0.1:{port}/"
secret_file = "{secret_file}"
timeout_s = 2
"""
# Odd seeds use these settings, so that checkpoints, snapshots and cache evictions are frequent.
SMALL_LIMITS = {"retained_log_bytes": 2 << 20, "checkpoint_bytes": 1 << 20, "cache_bytes": 4 << 20}


def get_node_port(node_id: int) -> int:
    return FIRST_NODE_PORT + 10 * (node_id - 1)


@dataclass
class Node:
    id: int
    zone: str
    data_directory: Path
    server: Server

    @property
    def failure_domain(self) -> str:
        """The region, or the zone of a node without one."""
        return self.zone.split("/")[0]


class Cluster:
    def __init__(self, runner: Runner) -> None:
        self.runner, self.options = runner, runner.options
        self.zones = TOPOLOGIES[self.options.topology]
        self.nodes: dict[int, Node] = {}
        self.household_ids: list[str] = []
        self.unused_node_ids = itertools.count(len(self.zones) + 1)
        self.shard_count = len(self.zones) + 1
        # In this time zone it is about noon, so no budget period ends during the run.
        self.time_zone = f"Etc/GMT{datetime.now(timezone.utc).hour - 12:+d}"

    def start_cluster(self) -> None:
        arguments = ["cluster", "init", "--dir", self.options.cluster_directory, "--shards", self.shard_count]
        arguments += [f"--node={zone}=127.0.0.1:{get_node_port(index + 1)}" for index, zone in enumerate(self.zones)]
        exit_code, output = self.runner.run_command([*arguments, "--listen-ip", "127.0.0.1"])
        if exit_code != 0:
            raise RuntimeError(f"cluster init exited with {exit_code}: {output}")
        write_new_secret(self.options.webhook_secret_file)
        for index, zone in enumerate(self.zones):
            self.deploy_node(index + 1, zone)
        self.wait_until_healthy("the start")
        self.set_auth()
        if self.options.topology == "regions":
            self.shard_count += 2
            placement = ["--placement", PLACEMENT, "--regions", ",".join(PLACEMENT_REGIONS)]
            self.runner.require_admin_command("cluster", "add-shards", "--total", self.shard_count, *placement)
            self.wait_until_healthy("add-shards")

    def set_auth(self) -> None:
        jwks = self.options.output_directory / "jwks.json"
        identity_provider.write_jwks(jwks)
        issuer = ["--issuer", identity_provider.ISSUER, "--audience", identity_provider.AUDIENCE]
        self.runner.require_admin_command("cluster", "set-auth", *issuer, "--jwks", jwks)

    def deploy_node(self, node_id: int, zone: str) -> Node:
        directory = self.options.cluster_directory / "nodes" / str(node_id)
        config = (directory / "node.toml").read_text()
        if "[webhooks" not in config:
            config += WEBHOOK_CONFIG.format(port=WEBHOOK_PORT, secret_file=self.options.webhook_secret_file)
        for name, text in (("worker_thread_count", "3"), ("test_controls_file", '"test-controls.json"')):
            config = config if name in config else f"{name} = {text}\n{config}"
        for name, value in SMALL_LIMITS.items() if self.options.seed % 2 else ():
            config = re.sub(rf"(?m)^{name} = \d+", f"{name} = {value}", config)
        (directory / "node.toml").write_text(config)
        self.nodes[node_id] = Node(node_id, zone, directory / "data", self.start_server(node_id))
        self.runner.shared.http_ports[node_id] = get_node_port(node_id) + 1
        return self.nodes[node_id]

    def start_server(self, node_id: int) -> Server:
        config = self.options.cluster_directory / "nodes" / str(node_id) / "node.toml"
        return self.runner.start_server(["server", "--config", config], f"node{node_id}")

    def start_nodes(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            node.server = self.start_server(node.id)

    def kill_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.server.send_signal(signal.SIGKILL)
        for node in nodes:
            node.server.process.wait()

    def restart_node(
        self, node: Node, while_stopped: Callable[[], object] | None = None, signal_number: int = signal.SIGKILL
    ) -> None:
        node.server.stop_process(signal_number)
        if while_stopped:
            while_stopped()
        self.start_nodes([node])

    def list_nodes(self) -> list[Node]:
        return list(self.nodes.values())

    def get_status(self) -> Json:
        return self.runner.run_command(["cluster", "status", "--cluster", self.options.cluster_directory])[1]

    def wait_until_healthy(self, cause: str) -> None:
        if not wait_until(lambda: self.get_status().get("healthy")):
            status = {name: value for name, value in self.get_status().items() if name != "nodes"}
            self.runner.record_failure(f"the cluster is not healthy after {cause}: {status}")

    def call_admin_api(self, node: Node, method: str, path: str, body: Json) -> Response:
        token, port = self.runner.read_token("admin"), get_node_port(node.id) + 1
        return self.runner.get_node_endpoint("/v1/admin", token, port).send_request(path, body, 30, method=method)

    def require_admin_call(self, node: Node, method: str, path: str, body: Json) -> Json:
        responses = []

        def try_call() -> bool:
            responses.append(self.call_admin_api(node, method, path, body))
            return responses[-1][0] == 200

        if not wait_until(try_call):
            raise RuntimeError(f"{method} {path} failed on node {node.id}: {responses[-1]}")
        return responses[-1][1]

    def create_household(self, index: int) -> str:
        """Records the answer, because a repeated call must return the same household."""
        body: Json = {"name": f"household{index}", "external_id": f"customer-{index}", "time_zone": self.time_zone}
        body |= {"budgets": INITIAL_BUDGETS, "policy": POLICY}
        if self.options.topology == "regions" and index % 2 == 0:
            body["placement"] = PLACEMENT
        household_id: str = self.require_admin_call(self.nodes[1], "POST", "households", body)["household"]
        regions = PLACEMENT_REGIONS if "placement" in body else None
        self.runner.record_event("creation", index=index, household_id=household_id, regions=regions)
        return household_id

    def record_replicas(self, nodes: Iterable[Node]) -> None:
        """Records the shards of which each node has a replica or is a witness."""
        for node in nodes:
            status, report = self.call_admin_api(node, "GET", "node", {})
            if status == 200:
                replicas = report["replicas"]
                self.runner.record_event(
                    "replicas",
                    node=node.id,
                    region=node.failure_domain,
                    shards=[replica["shard"] for replica in replicas],
                    witness_count=sum(node.id in replica["witnesses"] for replica in replicas),
                )

    def create_backup(self) -> bool:
        self.runner.get_archive_directory().mkdir(exist_ok=True)
        arguments = ["cluster", "backup", "--location", self.runner.get_archive_directory(), "--keep", 2]
        return self.runner.run_admin_command(*arguments) is not None
