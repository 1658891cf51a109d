"""Shared driver: a three-node cluster and device daemons, as separate processes on loopback."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BASE_PORT = 14000


def send_request(address, path, token, body, timeout_s=30, headers=None):
    """Returns (HTTP status, JSON body); status 0 is a transport error."""
    connection = http.client.HTTPConnection(address, timeout=timeout_s)
    try:
        connection.request("POST", path, json.dumps(body), {"Authorization": f"Bearer {token}", **(headers or {})})
        response = connection.getresponse()
        return response.status, json.loads(response.read() or b"{}")
    except (OSError, http.client.HTTPException, ValueError) as error:
        return 0, {"error": repr(error)}
    finally:
        connection.close()


def require_success(response):
    if response[0] != 200:
        raise RuntimeError(f"expected status 200, got {response}")
    return response[1]


def wait_until(predicate, timeout_s, label):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_s} s: {label}")
        time.sleep(0.1)
    return result


def stop_process(process, signal_number=signal.SIGKILL):
    if process and process.poll() is None:
        process.send_signal(signal_number)
        try:
            process.wait(30)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()


class Cluster:
    def __init__(self, binary, root):
        self.binary, self.root, self.directory = binary, root, root / "cluster"
        self.processes, self.nodes, self.household = [], {}, None

    def start_process(self, arguments, name, env=None):
        with open(self.root / f"{name}.log", "a") as log:
            self.processes.append(
                subprocess.Popen([self.binary, *map(str, arguments)], env=env, stdout=log, stderr=log)
            )
        return self.processes[-1]

    def run_cli(self, *arguments, env=None, stdin=None):
        """Returns (exit code, JSON output)."""
        result = subprocess.run(
            [self.binary, *map(str, arguments), "--json"],
            env=env,
            input=stdin,
            capture_output=True,
            text=True,
            timeout=120,
        )
        return result.returncode, json.loads(result.stdout) if result.stdout.strip() else {"error": result.stderr}

    def run_admin(self, *arguments):
        exit_code, output = self.run_cli(*arguments, "--cluster", self.directory)
        if exit_code:
            raise RuntimeError(f"{arguments[:2]} exited {exit_code}: {output}")
        return output

    def start(self, extra_config=""):
        """Appends `extra_config` to each node.toml."""
        launcher = self.start_process(
            ["cluster", "up", "--dir", self.directory, "--base-port", BASE_PORT, "--shards", 3], "launcher"
        )
        try:
            wait_until((self.directory / "cluster.json").exists, 60, "cluster.json")
        finally:
            stop_process(launcher, signal.SIGTERM)
        self.service_token, self.admin_token = (
            (self.directory / f"{name}.token").read_text().strip() for name in ("service", "admin")
        )
        for node_id in (1, 2, 3):
            with open(self.directory / f"nodes/{node_id}/node.toml", "a") as config:
                config.write(extra_config)
            self.start_node(node_id)
        self.wait_until_healthy()

    def start_node(self, node_id):
        self.nodes[node_id] = self.start_process(
            ["server", "--config", self.directory / f"nodes/{node_id}/node.toml"], f"node{node_id}"
        )

    def wait_until_healthy(self):
        wait_until(
            lambda: self.run_cli("cluster", "status", "--cluster", self.directory)[1].get("healthy"),
            60,
            "healthy cluster",
        )

    def get_http_address(self, node_id=1):
        return f"127.0.0.1:{BASE_PORT + 10 * (node_id - 1) + 1}"

    def create_household(self, **fields):
        self.household = require_success(
            send_request(
                self.get_http_address(), "/v1/admin/households", self.admin_token, {"name": "example", **fields}
            )
        )["household"]

    def try_call(self, operation, node_id=1, **parameters):
        return send_request(
            self.get_http_address(node_id),
            f"/v1/households/{self.household}/{operation}",
            self.service_token,
            parameters,
        )

    def call(self, operation, **parameters):
        return require_success(self.try_call(operation, **parameters))

    def create_backup(self):
        (self.root / "backups").mkdir(exist_ok=True)
        self.run_admin("cluster", "backup", "--location", self.root / "backups")

    def restore_backup(self):
        """Kills every node, removes its data directory, and runs the documented full restore."""
        for process in self.nodes.values():
            process.kill()
        for node_id, process in self.nodes.items():
            process.wait()
            shutil.rmtree(self.directory / f"nodes/{node_id}/data")
        for node_id in self.nodes:
            self.start_node(node_id)
        self.wait_until_healthy()
        self.run_admin("cluster", "restore", "--location", self.root / "backups")


class Device:
    def __init__(self, cluster, name, role="owner"):
        self.cluster, self.name, self.directory, self.process = cluster, name, cluster.root / name, None
        self.env = {**os.environ, "XDG_STATE_HOME": str(cluster.root / f"{name}-state")}
        invite = cluster.run_admin(
            "household", "invite", "--household", cluster.household, "--member", name, "--role", role
        )["invite"]
        self.id = self.run("join", "--name", name, invite)["device"]

    def try_run(self, *arguments, stdin=None):
        return self.cluster.run_cli(*arguments, "--dir", self.directory, env=self.env, stdin=stdin)

    def run(self, *arguments, stdin=None):
        exit_code, output = self.try_run(*arguments, stdin=stdin)
        if exit_code not in (0, 3, 4):
            raise RuntimeError(f"{self.name}: {arguments[:2]} exited {exit_code}: {output}")
        return output

    def start_daemon(self, *flags):
        manifest = self.directory / "daemon.json"
        manifest.unlink(missing_ok=True)
        self.process = self.cluster.start_process(["serve", "--dir", self.directory, *flags], self.name, self.env)
        self.daemon = json.loads(wait_until(lambda: manifest.exists() and manifest.read_text(), 30, "daemon.json"))

    def try_call(self, operation, headers=None, **parameters):
        return send_request(
            self.daemon["http_address"], f"/v1/{operation}", self.daemon["token"], parameters, headers=headers
        )

    def call(self, operation, **parameters):
        return require_success(self.try_call(operation, **parameters))


def run_scenario(scenario):
    """Calls `scenario(cluster, is_control)`, which returns (is_correct, expected, got), and exits 0, 1 or 2."""
    exit_code = 2
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as root:
        cluster = Cluster(str(Path(sys.argv[1]).resolve()), Path(root))
        try:
            is_correct, expected, got = scenario(cluster, "--control" in sys.argv[2:])
            print(f"expected: {expected}; got: {got}")
            exit_code = 0 if is_correct else 1
        except Exception:
            traceback.print_exc()
            print("setup failed")
        finally:
            for process in cluster.processes:
                with contextlib.suppress(OSError):
                    stop_process(process)
    sys.exit(exit_code)


def get_values(item):
    return sorted(version.get("value", "<deleted>") for version in item["versions"])


def sync_devices(*devices):
    for device in devices * 2:
        device.run("sync")
