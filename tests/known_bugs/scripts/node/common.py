"""Drives homestate nodes and devices as separate processes. Run each script in a fresh network namespace."""

import base64
import contextlib
import http.client
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = str(Path(sys.argv[1]).resolve())
IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20


class SetupError(Exception):
    pass


def require(condition, message):
    if not condition:
        raise SetupError(message)


def run_main(test):
    """`test` returns (is_correct, expected, got). Exits 0 if correct, 1 if not, and 2 after an exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_correct, expected, got = test()
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"{'PASS' if is_correct else 'FAIL'}: expected {expected}; got {got}")
    sys.exit(0 if is_correct else 1)


def wait_until(predicate, timeout_s, interval_s=0.2):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def generate_base64(byte_count):
    return base64.b64encode(os.urandom(byte_count)).decode()


def send_request(address, method, path, token, body=None, timeout_s=30):
    """Returns (status, parsed body). Status 0 is a transport error."""
    connection = http.client.HTTPConnection(address, timeout=timeout_s)
    try:
        connection.request(
            method, path, None if body is None else json.dumps(body).encode(), {"Authorization": f"Bearer {token}"}
        )
        response = connection.getresponse()
        return response.status, json.loads(response.read() or b"{}")
    except (OSError, http.client.HTTPException, ValueError) as error:
        return 0, {"error": repr(error)}
    finally:
        connection.close()


def run_cli(*arguments, stdin=None, env=None, timeout_s=150):
    """Returns (exit code, parsed stdout)."""
    result = subprocess.run(
        [BINARY, *map(str, arguments), "--json"],
        input=stdin,
        env=env,
        text=True,
        capture_output=True,
        timeout=timeout_s,
    )
    try:
        return result.returncode, json.loads(result.stdout)
    except ValueError:
        return result.returncode, {"error": result.stderr[-300:]}


class Node:
    def __init__(self, cluster, node_id):
        self.id, self.directory, self.process = node_id, cluster.directory / "nodes" / str(node_id), None
        self.config_path, self.data_directory = self.directory / "node.toml", self.directory / "data"
        self.log_path = self.directory / "node.log"
        self.base_port = cluster.base_port + 10 * (node_id - 1)
        self.http_address = f"127.0.0.1:{self.base_port + 1}"

    def set_config(self, **fields):
        text = self.config_path.read_text()
        for name, value in fields.items():
            line = f"{name} = {json.dumps(value)}"
            text, match_count = re.subn(rf"(?m)^{name} = .*$", line, text, count=1)
            text = text if match_count else f"{line}\n{text}"
        self.config_path.write_text(text)

    def start(self, env=None):
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(
                [BINARY, "server", "--config", self.config_path],
                stdout=log,
                stderr=log,
                env={**os.environ, **(env or {})},
            )

    def stop(self, signal_number=signal.SIGKILL):
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal_number)
            self.process.wait(60)

    def read_memory_mib(self, field="VmHWM"):
        return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{self.process.pid}/status").read_text())[1]) >> 10


class Device:
    def __init__(self, cluster, household, name, role="owner"):
        self.directory = cluster.root / name
        self.env = {**os.environ, "XDG_STATE_HOME": str(cluster.root / f"{name}-state")}
        invite = cluster.run("household", "invite", "--household", household, "--member", name, "--role", role)[
            "invite"
        ]
        self.id = self.run("join", "--name", name, invite)["device"]

    def try_run(self, *arguments, **options):
        return run_cli(*arguments, "--dir", self.directory, env=self.env, **options)

    def run(self, *arguments, **options):
        exit_code, result = self.try_run(*arguments, **options)
        require(exit_code == 0, f"{arguments[:2]} exited {exit_code}: {result}")
        return result


class Cluster:
    def __init__(self, root, node_count, shard_count, base_port=21000):
        self.root, self.directory, self.base_port = root, root / "cluster", base_port
        self.mount_points, self.processes = [], []
        nodes = [f"--node=zone-{index % 3}=127.0.0.1:{base_port + 10 * index}" for index in range(node_count)]
        exit_code, result = run_cli(
            "cluster", "init", "--dir", self.directory, "--shards", shard_count, "--listen-ip", "127.0.0.1", *nodes
        )
        require(exit_code == 0, f"cluster init: {result}")
        manifest = self.directory / "cluster.toml"
        manifest.write_text(manifest.read_text().replace("http_tls = true", "http_tls = false"))
        self.nodes = [Node(self, index + 1) for index in range(node_count)]
        for node in self.nodes:
            node.set_config(http_tls=False, worker_thread_count=4)
        self.service_token = (self.directory / "service.token").read_text().strip()
        self.admin_token = (self.directory / "admin.token").read_text().strip()

    def mount_tmpfs(self, node, size_mib):
        """Needs a private mount namespace: see enter_mount_namespace."""
        node.data_directory.mkdir(exist_ok=True)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m,mode=700", "tmpfs", node.data_directory], check=True
        )
        self.mount_points.append(node.data_directory)

    def start(self):
        for node in self.nodes:
            node.start()
        require(wait_until(self.is_healthy, 60), "the cluster is not healthy after 60 s")

    def try_run(self, *arguments, **options):
        return run_cli(*arguments, "--cluster", self.directory, **options)

    def run(self, *arguments, **options):
        exit_code, result = self.try_run(*arguments, **options)
        require(exit_code == 0, f"{arguments[:2]} exited {exit_code}: {result}")
        return result

    def is_healthy(self):
        return bool(self.try_run("cluster", "status")[1].get("healthy"))

    def create_household(self):
        return self.run("household", "create", "--name", "example")["household"]

    def find_leader(self, household):
        return self.nodes[self.run("household", "inspect", "--household", household)["leader"] - 1]

    def try_call(self, household, operation, body, node=None, timeout_s=30):
        """Calls the cloud service's API. Returns (status, parsed body)."""
        return send_request(
            (node or self.nodes[0]).http_address,
            "POST",
            f"/v1/households/{household}/{operation}",
            self.service_token,
            body,
            timeout_s,
        )

    def call(self, household, operation, body, node=None):
        """As try_call, for a setup step: retries status 503, and requires status 200."""
        for _ in range(10):
            status, result = self.try_call(household, operation, body, node)
            if status != 503:
                break
            time.sleep(1)
        require(status == 200, f"{operation} returned {status}: {str(result)[:300]}")
        return result

    def stop(self):
        for process in self.processes:
            process.kill()
            process.wait()
        for node in self.nodes:
            node.stop()
        for mount_point in self.mount_points:
            subprocess.run(["umount", mount_point])


def enter_mount_namespace():
    """Executes the script again in a private mount namespace."""
    if not os.environ.get("HAS_MOUNT_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})


@contextlib.contextmanager
def create_cluster(node_count=3, shard_count=3):
    """Yields a cluster whose nodes are not started."""
    with tempfile.TemporaryDirectory() as root:
        cluster = Cluster(Path(root), node_count, shard_count)
        try:
            yield cluster
        finally:
            cluster.stop()
            if os.environ.get("LOG_DIRECTORY"):
                Path(os.environ["LOG_DIRECTORY"]).mkdir(parents=True, exist_ok=True)
                for node in filter(lambda node: node.log_path.exists(), cluster.nodes):
                    Path(os.environ["LOG_DIRECTORY"], f"node{node.id}.log").write_bytes(
                        node.log_path.read_bytes()[-4 * MIB :]
                    )
