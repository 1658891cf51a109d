"""Runs the program's commands and servers, and the recorder's threads."""

import json
import signal
import subprocess
import threading
import time
import traceback
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ..record import Json, RecordWriter, get_time
from .options import STALL_TIMEOUT_S, Options
from .shared_state import SharedState
from .transport import Endpoint


def wait_until(predicate: Callable[[], object], timeout_s: float = STALL_TIMEOUT_S) -> bool:
    deadline = get_time() + timeout_s
    while not predicate():
        if get_time() > deadline:
            return False
        time.sleep(0.1)
    return True


@dataclass
class Server:
    """A node or a daemon."""

    name: str
    process: subprocess.Popen[bytes]
    is_exit_expected: bool = False

    def has_exited(self) -> bool:
        return self.process.poll() is not None

    def send_signal(self, signal_number: int) -> None:
        if not self.has_exited():
            self.is_exit_expected |= signal_number in (signal.SIGKILL, signal.SIGTERM)
            self.process.send_signal(signal_number)

    def stop_process(self, signal_number: int = signal.SIGKILL) -> None:
        self.send_signal(signal_number)
        if not wait_until(self.has_exited, 25):
            self.process.kill()
            self.process.wait()

    def pause_process(self, duration_s: float) -> None:
        self.send_signal(signal.SIGSTOP)
        time.sleep(duration_s)
        self.send_signal(signal.SIGCONT)


class Runner:
    """The record file and the child processes of one recorder process."""

    def __init__(self, options: Options, shared: SharedState, name: str) -> None:
        self.options, self.shared, self.name = options, shared, name
        self.record_event = RecordWriter(options.output_directory, name).append_event
        self.servers: list[Server] = []
        self.is_closed = False

    def record_failure(self, detail: str) -> None:
        """Records a crash or a stall of the program."""
        self.record_event("failure", detail=detail)

    def run_command(
        self,
        arguments: Sequence[object],
        environment: Mapping[str, str] | None = None,
        stdin: str = "",
        timeout_s: float = STALL_TIMEOUT_S,
    ) -> tuple[int | None, Json]:
        """Returns the exit code and the JSON output. At `timeout_s` it kills the command, and the exit code is None."""
        command = [str(argument) for argument in (self.options.binary, *arguments, "--json")]
        try:
            result = subprocess.run(
                command, env=environment, input=stdin, capture_output=True, text=True, timeout=timeout_s
            )
        except subprocess.TimeoutExpired:
            return None, {"error": f"killed after {timeout_s} s"}
        if "panicked" in result.stderr or result.returncode < 0:
            self.record_failure(f"{arguments[:2]} exited with {result.returncode}: {result.stderr[-400:]}")
        try:
            return result.returncode, json.loads(result.stdout)
        except ValueError:
            return result.returncode or 1, {"error": result.stderr[-300:]}

    def run_admin_command(self, *arguments: object, attempt_count: int = 1) -> Json | None:
        """Returns the output of the first attempt that succeeds."""
        for _ in range(attempt_count):
            exit_code, output = self.run_command([*arguments, "--cluster", self.options.cluster_directory])
            if exit_code == 0:
                return output
            self.record_event("command_error", command=str(arguments[:2]), detail=str(output.get("error"))[:400])
            time.sleep(0.3)
        return None

    def require_admin_command(self, *arguments: object) -> Json:
        output = self.run_admin_command(*arguments, attempt_count=200)
        if output is None:
            raise RuntimeError(f"{arguments[:2]} failed 200 times")
        return output

    def inspect_household(self, household_id: str) -> Json:
        return self.run_admin_command("household", "inspect", "--household", household_id) or {}

    def read_token(self, name: str) -> str:
        return (self.options.cluster_directory / f"{name}.token").read_text().strip()

    def get_archive_directory(self) -> Path:
        return self.options.output_directory / f"archive{self.shared.lineage_index.value}"

    def get_node_endpoint(self, base_path: str, token: str, port: int | None = None) -> Endpoint:
        """Without `port`, it chooses a random node."""
        ca_file = self.options.cluster_directory / "ca.pem"
        return Endpoint(port or self.shared.choose_node_port(), base_path, token, ca_file)

    def start_server(
        self, arguments: Sequence[object], name: str, environment: Mapping[str, str] | None = None
    ) -> Server:
        if self.is_closed:
            raise SystemExit
        command = [str(argument) for argument in (self.options.binary, *arguments)]
        with open(self.options.output_directory / f"{name}.log", "a") as log:
            print(f"--- start at {get_time():.3f}", file=log, flush=True)
            server = Server(name, subprocess.Popen(command, env=environment, stdout=log, stderr=log))
        self.servers.append(server)
        return server

    def stop_servers(self) -> None:
        self.is_closed = True
        for server in self.servers:
            if server.has_exited() and not server.is_exit_expected:
                self.record_failure(f"{server.name} exited by itself with code {server.process.returncode}")
            server.stop_process()

    def run_guarded(self, function: Callable[..., object], *arguments: Any) -> None:
        """Records an exception, which fails the run."""
        try:
            function(*arguments)
        except Exception:
            self.record_event("recorder_error", detail=traceback.format_exc())

    def start_thread(self, function: Callable[..., object], *arguments: Any) -> threading.Thread:
        thread = threading.Thread(target=self.run_guarded, args=(function, *arguments), daemon=True)
        thread.start()
        return thread
