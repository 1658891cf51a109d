"""Shared driver: a three-node cluster, devices, a webhook target and a TCP proxy, all on loopback.

A script is run as `python3 SCRIPT.py BINARY [--control]` in a fresh network namespace.
Exit codes: 0 the system is right, 1 the bug exists, 2 the setup failed.
"""

import base64
import http.server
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

BINARY = str(Path(sys.argv[1]).resolve()) if len(sys.argv) > 1 else "homestate"
IS_CONTROL = "--control" in sys.argv[2:]
DAY_MS = 86_400_000


class SetupError(Exception):
    pass


def require(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(predicate, timeout_s, label=None):
    """Returns the first true value of `predicate`. At the timeout it raises if `label` is set, and else returns
    None."""
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()):
        if time.monotonic() > deadline:
            require(label is None, f"timeout after {timeout_s} s: {label}")
            return None
        time.sleep(0.1)
    return value


def send_json(url, token, body, method="POST", timeout_s=60):
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    request = urllib.request.Request(url, json.dumps(body).encode(), headers, method=method)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=timeout_s) as reply:
            return reply.status, json.loads(reply.read() or "null")
    except urllib.error.HTTPError as error:
        return error.code, {"error": error.read().decode(errors="replace")}


class Device:
    def __init__(self, cluster, name):
        self.cluster, self.name, self.id = cluster, name, None
        self.directory = cluster.root / name
        self.environment = {**os.environ, "XDG_STATE_HOME": str(cluster.root / f"{name}-state")}

    def run_command(self, *arguments, stdin=None, exit_codes=(0, 3, 4)):
        return run_cli(
            *arguments, "--dir", self.directory, stdin=stdin, environment=self.environment, exit_codes=exit_codes
        )

    def submit_action(self, action, *options):
        return self.run_command("action", "submit", "-", *options, stdin=json.dumps(action))

    def get_status(self, request_id):
        return self.run_command("action", "status", request_id)

    def set_policy(self, policy):
        self.run_command("policy", "set", "-", stdin=json.dumps(policy))

    def set_budget(self, name, limit, period="week", escrow=0):
        self.run_command(
            "budget", "set", name, "--limit", limit, "--currency", "EUR", "--period", period, "--escrow", escrow
        )

    def start_daemon(self, *options):
        manifest = self.directory / "daemon.json"
        manifest.unlink(missing_ok=True)
        self.process = self.cluster.start_process(
            [BINARY, "serve", "--dir", self.directory, *options], self.environment
        )
        wait_until(lambda: manifest.exists() and manifest.read_text().strip().endswith("}"), 30, "daemon.json")
        self.daemon = json.loads(manifest.read_text())

    def call_daemon(self, operation, **parameters):
        status, body = send_json(
            f"http://{self.daemon['http_address']}/v1/{operation}", self.daemon["token"], parameters
        )
        require(status == 200, f"daemon operation {operation} returned status {status}: {body}")
        return body


def run_cli(*arguments, stdin=None, environment=None, exit_codes=(0,)):
    command = [BINARY, *map(str, arguments), "--json"]
    result = subprocess.run(command, input=stdin, env=environment, text=True, capture_output=True, timeout=150)
    require(
        result.returncode in exit_codes,
        f"{' '.join(command[1:3])} exited {result.returncode}: {result.stderr[-400:]!r}",
    )
    return json.loads(result.stdout or "null")


class Cluster:
    def __init__(self, root):
        self.root, self.directory, self.processes = root, root / "cluster", []

    def start_process(self, command, environment=None):
        with open(self.root / "processes.log", "a") as log:
            process = subprocess.Popen(list(map(str, command)), env=environment, stdout=log, stderr=log)
        self.processes.append(process)
        return process

    def start_nodes(self, webhooks=None, has_test_controls=False):
        """`webhooks` maps an action kind to the TOML lines of its target, without `secret_file`."""
        manifest = self.directory / "cluster.json"
        manifest.unlink(missing_ok=True)
        options = ["--test-controls"] if has_test_controls else []
        self.start_process(
            [BINARY, "cluster", "up", "--dir", self.directory, "--base-port", 21000, "--shards", 3, *options]
        )
        wait_until(manifest.exists, 60, "cluster.json")
        self.nodes = json.loads(manifest.read_text())["nodes"]
        if webhooks:
            self.stop_processes()
            secret_file = self.root / "webhook.secret"
            secret_file.write_text("whsec_" + base64.b64encode(os.urandom(32)).decode())
            for path in self.directory.rglob("node.toml"):
                with path.open("a") as configuration:
                    for kind, lines in webhooks.items():
                        configuration.write(f'\n[webhooks."{kind}"]\nsecret_file = "{secret_file}"\n{lines}\n')
            self.start_nodes(None, has_test_controls)

    def run_command(self, *arguments, **options):
        return run_cli(*arguments, "--cluster", self.directory, **options)

    def create_household(self, *options):
        self.household = self.run_command("household", "create", "--name", "example", *options)["household"]

    def join_device(self, name, member="gisela", role="owner"):
        invite = self.run_command(
            "household", "invite", "--household", self.household, "--member", member, "--role", role
        )
        device = Device(self, name)
        device.id = device.run_command("join", "--name", name, invite["invite"])["device"]
        device.run_command("sync")
        return device

    def try_service(self, operation, **parameters):
        url = f"http://{self.nodes[0]['http_address']}/v1/households/{self.household}/{operation}"
        return send_json(url, (self.directory / "service.token").read_text().strip(), parameters)

    def call_service(self, operation, **parameters):
        status, body = self.try_service(operation, **parameters)
        require(status == 200, f"service operation {operation} returned status {status}: {body}")
        return body

    def set_cluster_time(self, time_ms):
        """Moves cluster time ahead to `time_ms`. The cluster must have been started with `has_test_controls`."""
        controls = {"clock_offset_ms": time_ms - int(time.time() * 1000), "confirms_clock": True}
        token = (self.directory / "admin.token").read_text().strip()
        for node in self.nodes:
            status, body = send_json(
                f"http://{node['http_address']}/v1/admin/node/test-controls", token, controls, "PUT"
            )
            require(status < 300, f"test-controls returned status {status}: {body}")
        time.sleep(1.5)

    def stop_processes(self):
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            try:
                process.wait(timeout=45)
            except subprocess.TimeoutExpired:
                process.kill()
        self.processes = []


class WebhookTarget:
    """Records each request as (monotonic time, headers, body). `build_response(body)` returns (status, headers,
    body)."""

    def __init__(self, build_response=lambda body: (200, {}, "{}")):
        requests = self.requests = []

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                requests.append((time.monotonic(), dict(self.headers), body))
                status, headers, text = build_response(body)
                try:
                    self.send_response(status)
                    for name, value in {"Content-Length": len(text), **headers}.items():
                        self.send_header(name, str(value))
                    self.end_headers()
                    self.wfile.write(text.encode())
                except OSError:
                    pass

            def log_message(self, *arguments):
                pass

        http.server.ThreadingHTTPServer.request_queue_size = 256
        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.configuration = f'url = "http://127.0.0.1:{self.server.server_port}/"'
        threading.Thread(target=self.server.serve_forever, daemon=True).start()


class ConnectProxy:
    """An HTTP CONNECT proxy to loopback, for HOMESTATE_PROXY. It can limit or suspend the upload direction."""

    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.upload_bytes_per_s, self.is_upload_suspended, self.is_download_suspended = None, False, False
        self.server_sockets = []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def close_connections(self):
        for server in self.server_sockets:
            try:
                server.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def accept_connections(self):
        while True:
            threading.Thread(target=self.serve_connection, args=(self.listener.accept()[0],), daemon=True).start()

    def serve_connection(self, client):
        try:
            header = b""
            while not header.endswith(b"\r\n\r\n") and (byte := client.recv(1)):
                header += byte
            server = socket.create_connection(("127.0.0.1", int(header.split()[1].rsplit(b":", 1)[1])))
            self.server_sockets.append(server)
            client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        except (OSError, IndexError):
            return client.close()
        threading.Thread(target=self.copy_bytes, args=(server, client, False), daemon=True).start()
        self.copy_bytes(client, server, True)

    def copy_bytes(self, source, destination, is_upload):
        try:
            while data := source.recv(4096):
                while self.is_upload_suspended if is_upload else self.is_download_suspended:
                    time.sleep(0.02)
                destination.sendall(data)
                if is_upload and self.upload_bytes_per_s:
                    time.sleep(len(data) / self.upload_bytes_per_s)
        except OSError:
            pass
        try:
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass


def run_scenario(scenario):
    """`scenario(cluster)` returns (is_correct, expected, got)."""
    try:
        with tempfile.TemporaryDirectory() as root:
            cluster = Cluster(Path(root))
            try:
                is_correct, expected, got = scenario(cluster)
            finally:
                cluster.stop_processes()
    except BaseException:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected {expected}; got {got}")
    sys.exit(0 if is_correct else 1)
