"""The replicas that clients call: the cloud through HTTP, and devices through a daemon or through commands."""

import json
import os
import random
import signal
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Sequence
from pathlib import Path

from ..record import Json, get_time
from ..scenario import CLOUD, LEAF_PREFIXES, SHARED_SCOPE, is_key_visible
from .options import FIRST_DAEMON_PORT, FIRST_PROXY_PORT, STALL_TIMEOUT_S
from .runner import Runner, Server, wait_until
from .shared_state import LinkMode
from .transport import NO_RESPONSE, Endpoint, Response

# The status of a command that exited with an error. It may have taken effect.
COMMAND_FAILED = 599


class Replica(ABC):
    """A replica, as one principal calls it."""

    def __init__(self, runner: Runner, name: str, member: str, kind: str, role: str) -> None:
        self.runner, self.name, self.member, self.role = runner, name, member, role
        # "cloud", "daemon" or "command".
        self.kind = kind
        self.scopes: list[str] = [SHARED_SCOPE]
        self.prefixes: Sequence[str] = ("",)
        self.is_leaf = self.is_retired = self.has_allowance = False
        # Set while the device runs without any connection.
        self.isolation_id: str | None = None
        self.start_count = 0

    def can_read(self, key: str) -> bool:
        return is_key_visible(key, self.scopes, self.prefixes)

    def call_api(
        self, operation: str, body: Json, timeout_s: float = 6, headers: dict[str, str] | None = None
    ) -> Response:
        return self.get_endpoint().send_request(operation, body, timeout_s, headers)

    @abstractmethod
    def get_endpoint(self) -> Endpoint: ...

    @abstractmethod
    def get_epoch(self) -> int: ...

    @abstractmethod
    def is_offline(self) -> bool: ...


class CloudReplica(Replica):
    """The cloud, with the service token or a member's JWT. Each request goes to a random node."""

    def __init__(self, runner: Runner, household_id: str, member: str, token: str | None = None) -> None:
        super().__init__(runner, CLOUD, member, "cloud", "member")
        self.household_id, self.token = household_id, token

    def get_endpoint(self) -> Endpoint:
        # A new lineage replaces the service token.
        token = self.token or self.runner.read_token("service")
        return self.runner.get_node_endpoint(f"/v1/households/{self.household_id}", token)

    def call_api(
        self, operation: str, body: Json, timeout_s: float = 6, headers: dict[str, str] | None = None
    ) -> Response:
        if self.runner.shared.is_service_paused.value:
            return NO_RESPONSE, {"error": "the service is paused"}
        return super().call_api(operation, body, timeout_s, headers)

    def get_epoch(self) -> int:
        return int(self.runner.shared.cloud_epoch.value)

    def is_offline(self) -> bool:
        return False


class Device(Replica):
    """The only device of a member of the same name."""

    def __init__(self, runner: Runner, slot: int, kind: str, role: str, handler: str, peers: list["Device"]) -> None:
        name, root = f"device{slot}", runner.options.output_directory
        super().__init__(runner, name, name, kind, role)
        self.slot, self.handler, self.peers = slot, handler, peers
        self.id = ""
        self.directory = root / name
        # The stores of which `directory` is a copy.
        self.original_directories: list[Path] = []
        self.direct_environment = {**os.environ, "XDG_STATE_HOME": str(root / f"{name}-state")}
        self.direct_environment["TOKIO_WORKER_THREADS"] = "3"
        self.environment = {**self.direct_environment, "HOMESTATE_PROXY": f"http://127.0.0.1:{FIRST_PROXY_PORT + slot}"}
        self.http_port = FIRST_DAEMON_PORT + 2 * slot
        self.peer_address = f"127.0.0.1:{self.http_port + 1}"
        self.uses_effect_stream = kind == "daemon" and slot % 2 == 0
        self.daemon: Server | None = None
        self.token = self.approval_token = ""
        self.epoch = 0
        self.is_stopped, self.is_isolated = True, False
        self.command_lock = threading.Lock()
        # Until this time, each command is killed within 80 ms.
        self.kill_deadline = 0.0

    def join_household(self, household_id: str, is_leaf: bool) -> None:
        member = ["--household", household_id, "--member", self.member, "--role", self.role]
        invite = self.runner.require_admin_command("household", "invite", *member)["invite"]
        arguments = ["join", "--dir", self.directory, "--name", self.name, invite]
        if is_leaf:
            self.is_leaf, self.prefixes = True, LEAF_PREFIXES
            arguments += ["--scopes", SHARED_SCOPE, "--prefixes", ",".join(LEAF_PREFIXES)]
        # An attempt that fails may have enrolled the device, and a restore would await that.
        deadline = get_time() + STALL_TIMEOUT_S
        while (result := self.runner.run_command(arguments, self.environment))[0] != 0 and get_time() < deadline:
            time.sleep(1)
        self.runner.record_event("join", replica=self.name, is_leaf=is_leaf, output=result[1])
        if result[0] == 0:
            self.id = result[1]["device"]
            self.start_store()

    def start_store(self, is_isolated: bool = False) -> None:
        self.is_isolated, self.start_count = is_isolated, self.start_count + 1
        if self.kind == "daemon":
            self.start_daemon()
        self.is_stopped = False

    def start_daemon(self) -> None:
        arguments = ["serve", "--dir", self.directory, "--http", f"127.0.0.1:{self.http_port}"]
        peer_flags = [f"--peer={peer.peer_address}" for peer in self.peers]
        listen_flags = [] if self.is_leaf else ["--listen", self.peer_address]
        arguments += ["--offline"] if self.is_isolated else listen_flags + peer_flags
        arguments += [] if self.uses_effect_stream else ["--exec", self.handler]
        ready_file = self.directory / "daemon.json"
        ready_file.unlink(missing_ok=True)
        daemon = self.daemon = self.runner.start_server(arguments, self.name, self.environment)
        wait_until(lambda: ready_file.exists() or daemon.has_exited())
        self.token = (self.directory / "http-token").read_text().strip()
        self.approval_token = (self.directory / "approval-token").read_text().strip()

    def stop_store(self, signal_number: int = signal.SIGKILL) -> None:
        self.is_stopped = True
        with self.command_lock:
            if self.daemon:
                self.daemon.stop_process(signal_number)
        self.start_count += 1

    def set_link_mode(self, mode: LinkMode) -> None:
        self.runner.shared.link_modes[self.slot] = mode

    def get_link_mode(self) -> LinkMode:
        return LinkMode(self.runner.shared.link_modes[self.slot])

    def get_endpoint(self) -> Endpoint:
        return Endpoint(self.http_port, "/v1", self.token)

    def get_epoch(self) -> int:
        return self.epoch

    def is_offline(self) -> bool:
        return self.is_isolated or self.get_link_mode() == LinkMode.CUT

    def call_api(
        self, operation: str, body: Json, timeout_s: float = 6, headers: dict[str, str] | None = None
    ) -> Response:
        if self.kind == "daemon":
            if operation in APPROVER_OPERATIONS:
                headers = {"Authorization": f"Bearer {self.approval_token}", **(headers or {})}
            return super().call_api(operation, body, timeout_s, headers)
        with self.command_lock:
            if self.is_stopped or self.is_isolated and operation in CONNECTING_OPERATIONS:
                return NO_RESPONSE, {"error": "the store is stopped or isolated"}
            arguments, stdin = build_command(operation, {**body, "offline": self.is_offline()}, self.handler)
            timeout_s = random.uniform(0.003, 0.08) if get_time() < self.kill_deadline else STALL_TIMEOUT_S
            arguments += ["--dir", self.directory]
            exit_code, output = self.runner.run_command(arguments, self.environment, stdin, timeout_s)
        # Lets another thread take the lock.
        time.sleep(0.002)
        if exit_code in (0, 3, 4) or operation == "verify" and "lost" in output:
            return 200, output
        return NO_RESPONSE if exit_code is None else COMMAND_FAILED, output

    def complete_sync(self, timeout_s: float = STALL_TIMEOUT_S) -> float | None:
        """Returns the start time of a complete sync with the cloud, or None after `timeout_s`."""
        deadline = get_time() + timeout_s
        while get_time() < deadline:
            start = get_time()
            self.set_link_mode(LinkMode.NORMAL)
            status, self.last_sync_result = self.call_api("sync", {"timeout_s": 15}, 20)
            if self.last_sync_result.get("lost"):
                self.runner.record_event("loss_report", replica=self.name, lost=self.last_sync_result["lost"])
            if status == 200:
                return start
            time.sleep(0.2)
        return None

    def require_sync(self, cause: str) -> None:
        if self.complete_sync() is None:
            self.runner.record_failure(f"{self.name} does not sync {cause}: {self.last_sync_result}")

    def sync_original(self, directory: Path, timeout_s: int) -> bool:
        arguments = ["sync", "--timeout", timeout_s, "--exec", self.handler, "--dir", directory]
        return self.runner.run_command(arguments, self.direct_environment)[0] == 0


# While the policy has an approval rule, `http-token` may not call these.
APPROVER_OPERATIONS = ("budget/set", "budget/split", "budget/revoke", "action/refund")
CONNECTING_OPERATIONS = ("sync", "action/cancel", "action/report", "action/refund")
COMMAND_OPTIONS = ("replaces", "timeout_s", "peer", "transfer_id", "scope", "refund_id", "outcome", "charged")


def build_command(operation: str, body: Json, handler: str) -> tuple[list[object], str]:
    """Returns the arguments and the standard input of the command that is equivalent to an HTTP request."""
    arguments: list[object] = [*operation.split("/")]
    arguments += ["--prefix"] * operation.endswith("subscribe")
    arguments += [body[name] for name in ("key", "prefix", "name", "device") if name in body]
    stdin = ""
    if operation == "put":
        arguments, stdin = [*arguments, "--file", "-"], body["value"]
    elif operation == "write":
        arguments, stdin = ["import", "-"], "".join(json.dumps(write) + "\n" for write in body["writes"])
    elif operation.startswith("action/submit"):
        arguments += ["-", "--exec", handler] + ["--offline"] * body["offline"]
        stdin = json.dumps(body.get("action") or body["group"])
    elif operation == "sync":
        arguments += ["--exec", handler]
    elif operation == "budget/transfer":
        arguments.append(body["amount"])
    elif operation.startswith("action/") and "request_id" in body:
        arguments.append(body["request_id"])
    fields = body | body.get("report", {})
    for name in COMMAND_OPTIONS:
        if fields.get(name) is not None:
            arguments.append(f"--{name.removesuffix('_s').replace('_', '-')}={fields[name]}")
    return arguments, stdin
