"""Black-box driver. A script runs as `python3 SCRIPT BINARY [--control]` and exits 0 (correct), 1 (bug) or 2
(setup)."""

import http.client
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = str(Path(sys.argv[1]).resolve())
IS_CONTROL = "--control" in sys.argv


class SetupError(Exception):
    pass


def require(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(predicate, timeout_s, label=None):
    """Returns whether `predicate` became true. With a `label`, a timeout is a setup error."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            require(label is None, f"timeout after {timeout_s} s: {label}")
            return False
        time.sleep(0.05)
    return True


def run_cli(*arguments, stdin=None, env=None, exit_codes=(0,)):
    command = [BINARY, *map(str, arguments), "--json"]
    # A file, unlike a pipe, does not make the caller wait for a child process of the command.
    with tempfile.TemporaryFile("w+") as errors:
        result = subprocess.run(
            command, input=stdin, env=env, text=True, stdout=subprocess.PIPE, stderr=errors, timeout=150
        )
        errors.seek(0)
        require(result.returncode in exit_codes, f"{command[1:3]} exited {result.returncode}: {errors.read()[-400:]!r}")
    return json.loads(result.stdout)


class HttpApi:
    def __init__(self, address, base_path, token):
        self.address, self.base_path, self.headers = address, base_path, {"Authorization": f"Bearer {token}"}

    def send_request(self, operation, body, headers=None, timeout_s=90):
        """Returns (status, parsed body)."""
        connection = http.client.HTTPConnection(self.address, timeout=timeout_s)
        try:
            data = body if isinstance(body, bytes) else json.dumps(body).encode()
            connection.request("POST", f"{self.base_path}/{operation}", data, {**self.headers, **(headers or {})})
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        finally:
            connection.close()

    def call(self, operation, caller=None, **parameters):
        status, body = self.send_request(operation, parameters, caller and {"Homestate-Caller": caller})
        require(status == 200, f"{operation} returned {status}: {body}")
        return body

    def open_stream(self, path, headers=None, timeout_s=90):
        connection = http.client.HTTPConnection(self.address, timeout=timeout_s)
        connection.request("GET", f"{self.base_path}/{path}", headers={**self.headers, **(headers or {})})
        response = connection.getresponse()
        require(response.status == 200, f"{path} returned {response.status}")
        response.connection = connection
        return response


def iterate_events(response):
    """Yields (event name, parsed data, id) for each server-sent event."""
    fields = {}
    for line in iter(response.readline, b""):
        line = line.decode().rstrip("\r\n")
        if line:
            name, _, value = line.partition(":")
            fields[name] = value.removeprefix(" ")
            continue
        if "event" in fields:
            yield fields["event"], json.loads(fields["data"]), fields.get("id")
        fields = {}


def get_values(item):
    return sorted("<deleted>" if version.get("deleted") else version["value"] for version in item["versions"])


class McpClient:
    def __init__(self, process):
        self.process, self.request_count = process, 0
        self.send_request(
            "initialize",
            {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "test", "version": "1"}},
        )
        self.send_message({"method": "notifications/initialized"})

    def send_message(self, message):
        self.process.stdin.write(json.dumps({"jsonrpc": "2.0", **message}) + "\n")
        self.process.stdin.flush()

    def send_request(self, method, parameters):
        self.request_count += 1
        self.send_message({"id": self.request_count, "method": method, "params": parameters})
        return json.loads(self.process.stdout.readline())["result"]

    def call_tool(self, tool, **arguments):
        """Returns the tool's document, which is {"error"} after an error."""
        return json.loads(self.send_request("tools/call", {"name": tool, "arguments": arguments})["content"][0]["text"])


class Device:
    def __init__(self, cluster, name):
        self.cluster, self.directory = cluster, cluster.root / name
        self.env = {**os.environ, "XDG_STATE_HOME": str(cluster.root / f"{name}-state")}

    def run(self, *arguments, **options):
        return run_cli(*arguments, "--dir", self.directory, env=self.env, **options)

    def start_process(self, *arguments, **options):
        options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, **options}
        process = subprocess.Popen([BINARY, *map(str, arguments), "--dir", self.directory], env=self.env, **options)
        self.cluster.processes.append(process)
        return process

    def submit_action(self, action, *arguments):
        return self.run("action", "submit", "-", *arguments, stdin=json.dumps(action), exit_codes=(0, 3, 4))

    def get_action(self, request_id):
        return self.run("action", "status", request_id, exit_codes=(0, 3, 4))

    def import_items(self, items):
        self.run("import", "-", stdin="".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in items))

    def start_daemon(self, *arguments):
        self.daemon = self.start_process("serve", "--json", *arguments, stdout=subprocess.PIPE)
        address = json.loads(self.daemon.stdout.readline())["http_address"]
        return HttpApi(address, "/v1", (self.directory / "http-token").read_text().strip())

    def start_mcp(self, *arguments):
        return McpClient(
            self.start_process("mcp", *arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        )


class Cluster:
    def __init__(self, root):
        self.root, self.directory, self.processes, self.nodes = root, root / "cluster", [], []

    def start(self):
        self.processes.append(
            subprocess.Popen(
                [
                    BINARY,
                    "cluster",
                    "up",
                    "--dir",
                    self.directory,
                    "--shards",
                    "3",
                    "--base-port",
                    str(random.randrange(21000, 30000, 100)),
                ],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )
        manifest = self.directory / "cluster.json"
        wait_until(manifest.exists, 60, "cluster.json")
        self.nodes = json.loads(manifest.read_text())["nodes"]
        self.household = self.run("household", "create", "--name", "example")["household"]

    def run(self, *arguments, **options):
        return run_cli(*arguments, "--cluster", self.directory, **options)

    def get_api(self, node_index=0):
        token = (self.directory / "service.token").read_text().strip()
        return HttpApi(self.nodes[node_index]["http_address"], f"/v1/households/{self.household}", token)

    def join_device(self, name, member="gisela", role="owner"):
        device = Device(self, name)
        invite = self.run("household", "invite", "--household", self.household, "--member", member, "--role", role)
        device.id = device.run("join", "--name", name, invite["invite"])["device"]
        device.run("sync")
        return device

    def stop(self):
        for process in reversed(self.processes):
            process.send_signal(signal.SIGCONT)
            process.terminate()
        for process in self.processes:
            try:
                process.wait(timeout=30)
            except subprocess.TimeoutExpired:
                process.kill()


def run_test(test):
    """`test` takes a running cluster, and returns None if the system is correct or else "expected ..., got ..."."""
    try:
        with tempfile.TemporaryDirectory() as root:
            cluster = Cluster(Path(root))
            try:
                cluster.start()
                failure = test(cluster)
            finally:
                cluster.stop()
    except Exception:
        traceback.print_exc()
        print("the setup failed")
        sys.exit(2)
    print(failure or "passed")
    sys.exit(1 if failure else 0)
