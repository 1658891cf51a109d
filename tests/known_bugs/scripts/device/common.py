"""Black-box driver for the homestate command line. Usage of each script: SCRIPT BINARY [--control]."""

import base64
import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

BINARY = str(Path(sys.argv[1]).resolve())
IS_CONTROL = "--control" in sys.argv
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetupError(Exception):
    pass


class Violation(Exception):
    pass


def require(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(predicate, timeout_s, label):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        require(time.monotonic() < deadline, f"timeout after {timeout_s} s: {label}")
        time.sleep(0.05)


def generate_text(byte_count):
    return base64.b64encode(os.urandom(byte_count))[:byte_count].decode()


def run_cli(*arguments, stdin=None, env=None, prefix=(), timeout_s=150):
    """Returns (exit code, parsed stdout)."""
    command = [*prefix, BINARY, *map(str, arguments), "--json"]
    result = subprocess.run(command, input=stdin, env=env, text=True, capture_output=True, timeout=timeout_s)
    try:
        return result.returncode, json.loads(result.stdout)
    except ValueError:
        return result.returncode, {"error": result.stderr.strip()[-400:], "stdout": result.stdout}


def require_success(result, label):
    require(result[0] == 0, f"{label} exited {result[0]}: {str(result[1])[:400]}")
    return result[1]


def post_json(url, token, body, timeout_s=90, headers=None):
    headers = {"Authorization": f"Bearer {token}", **(headers or {})}
    try:
        with OPENER.open(urllib.request.Request(url, json.dumps(body).encode(), headers), timeout=timeout_s) as reply:
            return reply.status, json.load(reply)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


class Device:
    def __init__(self, cluster, name):
        self.cluster, self.name, self.directory = cluster, name, cluster.root / name
        self.env = {**os.environ, "XDG_STATE_HOME": str(cluster.root / f"{name}-state")}
        self.id = self.process = self.daemon = None

    def try_run(self, *arguments, **options):
        return run_cli(*arguments, "--dir", self.directory, env=self.env, **options)

    def run(self, *arguments, **options):
        return require_success(self.try_run(*arguments, **options), f"{self.name}: {arguments[0]}")

    def get_values(self, key):
        return sorted(version.get("value", "<deleted>") for version in self.run("get", key)["versions"])

    def import_lines(self, lines):
        return self.run("import", "-", stdin="".join(json.dumps(line) + "\n" for line in lines))

    def start_daemon(self, *arguments):
        manifest = self.directory / "daemon.json"
        manifest.unlink(missing_ok=True)
        with open(self.cluster.root / f"{self.name}.log", "ab") as log:
            command = [BINARY, "serve", *map(str, arguments), "--dir", str(self.directory)]
            self.process = subprocess.Popen(command, env=self.env, stdout=log, stderr=log)
        self.cluster.processes.append(self.process)
        wait_until(lambda: manifest.exists() and manifest.read_text().rstrip().endswith("}"), 30, "daemon.json")
        self.daemon = json.loads(manifest.read_text())

    def stop_daemon(self):
        self.process.terminate()
        self.process.wait(timeout=60)

    def try_call(self, operation, **parameters):
        return post_json(f"http://{self.daemon['http_address']}/v1/{operation}", self.daemon["token"], parameters)

    def call(self, operation, **parameters):
        status, body = self.try_call(operation, **parameters)
        require(status == 200, f"{self.name}: {operation} returned {status}: {body}")
        return body


class Cluster:
    def __init__(self, root):
        self.root, self.directory, self.processes = root, root / "cluster", []

    def start(self, *arguments, env=None):
        manifest = self.directory / "cluster.json"
        manifest.unlink(missing_ok=True)
        with open(self.root / "cluster.log", "ab") as log:
            command = [BINARY, "cluster", "up", "--dir", self.directory, "--base-port", "21000", *arguments]
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=env)
        self.processes.append(self.process)
        wait_until(manifest.exists, 60, "cluster.json")
        self.nodes = json.loads(manifest.read_text())["nodes"]

    def run(self, *arguments, **options):
        return require_success(run_cli(*arguments, "--cluster", self.directory, **options), " ".join(arguments[:2]))

    def create_household(self):
        self.household = self.run("household", "create", "--name", "example")["household"]

    def call_service(self, operation, **parameters):
        url = f"http://{self.nodes[0]['http_address']}/v1/households/{self.household}/{operation}"
        return post_json(url, (self.directory / "service.token").read_text().strip(), parameters)

    def create_invite(self, member="gisela", role="owner"):
        return self.run("household", "invite", "--household", self.household, "--member", member, "--role", role)[
            "invite"
        ]

    def join_device(self, name, member="gisela", role="owner", should_sync=True):
        device = Device(self, name)
        device.id = device.run("join", "--name", name, self.create_invite(member, role))["device"]
        if should_sync:
            device.run("sync")
        return device

    def stop(self):
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            try:
                process.wait(timeout=20)
            except subprocess.TimeoutExpired:
                process.kill()


class Proxy:
    """A TCP proxy on loopback with an optional rate limit per direction and a byte limit per connection."""

    def __init__(self, target, bytes_per_s=None, delay_s=0):
        self.target, self.bytes_per_s, self.delay_s = target, bytes_per_s, delay_s
        self.max_download_bytes = self.max_upload_bytes = None
        self.is_enabled, self.byte_counts, self.connection_count, self.sockets = True, [0, 0], 0, set()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                if not self.is_enabled:
                    raise OSError("the proxy is disabled")
                host, port = self.target.rsplit(":", 1)
                server = socket.create_connection((host, int(port)))
            except OSError:
                client.close()
                continue
            self.connection_count += 1
            for endpoint in (client, server):
                endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.sockets.add(endpoint)
            for arguments in ((client, server, 0, self.max_upload_bytes), (server, client, 1, self.max_download_bytes)):
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source, destination, direction, remaining_bytes):
        with contextlib.suppress(OSError):
            while remaining_bytes != 0:
                data = source.recv(max(self.bytes_per_s // 50, 256) if self.bytes_per_s else 1 << 18)
                if not data:
                    break
                if remaining_bytes is not None:
                    data = data[:remaining_bytes]
                    remaining_bytes -= len(data)
                time.sleep(max(self.delay_s, len(data) / (self.bytes_per_s or float("inf"))))
                destination.sendall(data)
                self.byte_counts[direction] += len(data)
        for endpoint in (source, destination):
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)
        self.sockets.discard(source)

    def close_connections(self):
        for endpoint in list(self.sockets):
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)


def run_scenario(scenario, *cluster_arguments):
    """Exits 0 if `scenario(cluster)` returns, 1 if it raises Violation, and 2 for any other exception."""
    exit_code, message = 0, "ok"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as root:
        cluster = Cluster(Path(root))
        try:
            cluster.start(*cluster_arguments)
            cluster.create_household()
            scenario(cluster)
        except Violation as violation:
            exit_code, message = 1, str(violation)
        except Exception as error:
            traceback.print_exc()
            exit_code, message = 2, f"setup failed: {error}"
        finally:
            cluster.stop()
    print(message)
    sys.exit(exit_code)
