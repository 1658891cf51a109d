"""Drives homestate processes through the command line and HTTP. Usage: python3 SCRIPT.py BINARY [--control]"""

import base64
import ctypes
import http.server
import json
import os
import random
import shutil
import signal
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
PROCESSES = []
MOUNTS = []
WEBHOOK_PORT = 20900
PHOTO = random.Random(1).randbytes(20_000)


class SetupError(Exception):
    pass


class Violation(Exception):
    pass


def require(condition, message):
    if not condition:
        raise SetupError(message)


def check_equal(actual, expected, label):
    if actual != expected:
        raise Violation(f"{label}: expected {expected!r}, got {actual!r}")


def wait_until(predicate, timeout_s, label):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        require(time.monotonic() < deadline, f"timeout after {timeout_s} s: {label}")
        time.sleep(0.1)
    return result


def get_time_ms():
    return int(time.time() * 1000)


def build_clock_env(offset_s):
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    options = {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_DISABLE_SHM": "1"}
    return {"LD_PRELOAD": library, "FAKETIME": f"{offset_s:+d}", **options}


def flip_last_bit(path):
    content = bytearray(path.read_bytes())
    content[-1] ^= 1
    path.write_bytes(content)


def mount_tmpfs(directory, size):
    """Moves this process to a mount namespace of its own. Call it before any thread or node starts."""
    clone_newns = 0x20000
    require(ctypes.CDLL(None).unshare(clone_newns) == 0, "unshare(CLONE_NEWNS) succeeded")
    directory.mkdir()
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", directory], check=True)
    MOUNTS.append(directory)
    return directory


def start_process(command, **options):
    PROCESSES.append(subprocess.Popen(list(map(str, command)), **options))
    return PROCESSES[-1]


class Result:
    def __init__(self, completed):
        self.exit_code, self.stdout, self.stderr = completed.returncode, completed.stdout, completed.stderr.strip()

    def parse_json(self):
        return json.loads(self.stdout)

    def __repr__(self):
        return f"exit {self.exit_code}: {self.stdout.strip()[:400]} {self.stderr[-300:]}".strip()


def run_cli(binary, *arguments, stdin=None, env=None, timeout_s=150):
    command = [binary, *map(str, arguments), "--json"]
    return Result(subprocess.run(command, input=stdin, env=env, text=True, capture_output=True, timeout=timeout_s))


def post_json(url, token, body, timeout_s=60):
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Authorization": f"Bearer {token}"})
    try:
        with OPENER.open(request, timeout=timeout_s) as reply:
            return reply.status, json.load(reply)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


class WebhookTarget:
    """Records the request id of each webhook."""

    def __init__(self, is_listening=True):
        self.request_ids, self.url = [], f"http://127.0.0.1:{WEBHOOK_PORT}/"
        if is_listening:
            self.start_listening()

    def start_listening(self):
        request_ids = self.request_ids

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                request_ids.append(body["data"]["request_id"])
                self.send_response(200)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *arguments):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", WEBHOOK_PORT), Handler)
        server.handle_error = lambda *arguments: None
        threading.Thread(target=server.serve_forever, daemon=True).start()


def start_s3_server(root):
    """Starts the SeaweedFS binary that WEED names, with the bucket `backups`. Returns it and the nodes' environment."""
    env = {
        name: value for name, value in os.environ.items() if not name.startswith("AWS_") and "proxy" not in name.lower()
    }
    env.update(
        AWS_ACCESS_KEY_ID="test",
        AWS_SECRET_ACCESS_KEY="testsecret",
        AWS_REGION="us-east-1",
        AWS_ENDPOINT="http://127.0.0.1:8333",
        AWS_ALLOW_HTTP="true",
    )
    directory = root / "s3"
    directory.mkdir()
    process = start_process(
        [
            os.environ["WEED"],
            "server",
            "-dir",
            directory,
            "-ip",
            "127.0.0.1",
            "-master.telemetry=false",
            "-master.volumeSizeLimitMB",
            64,
            "-volume.max",
            32,
            "-filer.localSocket",
            directory / "filer.sock",
            "-s3",
            "-s3.port",
            8333,
            "-s3.port.iceberg",
            0,
            "-s3.localSocket",
            directory / "s3.sock",
        ],
        env=env,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    command = [
        "curl",
        "--silent",
        "--output",
        os.devnull,
        "--write-out",
        "%{http_code}",
        "--max-time",
        "20",
        "--aws-sigv4",
        "aws:amz:us-east-1:s3",
        "--user",
        "test:testsecret",
        "--request",
        "PUT",
        "--header",
        "x-amz-content-sha256: UNSIGNED-PAYLOAD",
        env["AWS_ENDPOINT"] + "/backups",
    ]

    def create_bucket():
        return subprocess.run(command, env=env, text=True, capture_output=True).stdout in ("200", "409")

    wait_until(create_bucket, 60, "the bucket")
    return process, env


class Device:
    def __init__(self, root, name, binary=BINARY):
        self.directory, self.name, self.binary = root / name, name, binary
        self.env = {**os.environ, "XDG_STATE_HOME": str(root / f"{name}-state")}

    def try_run(self, *arguments, **options):
        return run_cli(self.binary, *arguments, "--dir", self.directory, env=self.env, **options)

    def run(self, *arguments, **options):
        result = self.try_run(*arguments, **options)
        require(result.exit_code in (0, 3, 4), f"{self.name} {arguments[:2]}: {result}")
        return result.parse_json()

    def get_values(self, key):
        return sorted(version.get("value", "<deleted>") for version in self.run("get", key)["versions"])

    def submit_action(self, action, *options):
        return self.run("action", "submit", "-", *options, stdin=json.dumps(action))

    def put_photo(self):
        """Uploads `PHOTO` in a record of its own, which the store does not compress."""
        path = self.directory.parent / "photo"
        path.write_bytes(PHOTO)
        self.run("put", "photo", "--file", path)
        self.run("sync")

    def damage_photo(self):
        path = self.directory / "store.sqlite"
        content = path.read_bytes()
        # A page boundary splits at most one of the two ranges.
        for offset in (10_000, 11_000):
            content = content.replace(PHOTO[offset : offset + 32], bytes(32))
        path.write_bytes(content)
        require(self.try_run("verify").exit_code == 1, "verify finds the damage")


class Cluster:
    """`cluster up` writes the directory. Each node then runs as a process of this script."""

    def __init__(
        self,
        root,
        name="cluster",
        base_port=21000,
        node_count=3,
        shard_count=1,
        binary=BINARY,
        webhook_target=None,
        env=None,
    ):
        self.root, self.directory, self.base_port, self.binary = root, root / name, base_port, binary
        self.node_ids, self.processes, self.env = list(range(1, node_count + 1)), {}, env
        launcher = start_process(
            [
                binary,
                "cluster",
                "up",
                "--dir",
                self.directory,
                "--base-port",
                base_port,
                "--nodes",
                node_count,
                "--shards",
                shard_count,
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            wait_until((self.directory / "cluster.json").exists, 60, "cluster.json")
        finally:
            launcher.terminate()
            launcher.wait(60)
        self.service_token = (self.directory / "service.token").read_text().strip()
        for node in self.node_ids if webhook_target else []:
            directory = self.get_node_directory(node)
            (directory / "webhook.secret").write_text("whsec_" + base64.b64encode(b"s" * 32).decode() + "\n")
            with open(directory / "node.toml", "a") as configuration:
                configuration.write(f'\n[webhooks."*"]\nurl = "{webhook_target.url}"\nsecret_file = "webhook.secret"\n')
        self.start_nodes()

    def get_node_directory(self, node):
        return self.directory / "nodes" / str(node)

    def start_node(self, node):
        directory = self.get_node_directory(node)
        with open(directory / "node.log", "a") as log:
            self.processes[node] = start_process(
                [self.binary, "server", "--config", directory / "node.toml"], stdout=log, stderr=log, env=self.env
            )

    def stop_node(self, node, signal_number=signal.SIGKILL):
        if process := self.processes.pop(node, None):
            process.send_signal(signal_number)
            process.wait(60)

    def empty_disk(self, node):
        shutil.rmtree(self.get_node_directory(node) / "data")

    def start_nodes(self):
        for node in self.node_ids:
            self.start_node(node)
        self.wait_until_healthy()

    def stop_nodes(self, signal_number=signal.SIGKILL):
        for process in self.processes.values():
            process.send_signal(signal_number)
        while self.processes:
            self.processes.popitem()[1].wait(60)

    def replace_all_disks(self):
        """Steps 1 and 2 of "Restore a cluster" in docs/backup.md."""
        self.stop_nodes()
        for node in self.node_ids:
            self.empty_disk(node)
            self.start_node(node)
        if self.binary == BINARY:
            wait_until(lambda: self.try_run("cluster", "bootstrap").exit_code == 0, 60, "a cluster")
        self.wait_until_healthy()

    def restart_at_offset(self, offset_s, devices):
        """Restarts the nodes, and sets their wall clocks and those of `devices` `offset_s` ahead. Needs faketime."""
        self.stop_nodes()
        self.env = {**os.environ, **build_clock_env(offset_s)}
        for device in devices:
            device.env.update(build_clock_env(offset_s))
        for node in self.node_ids:
            self.start_node(node)

        def is_ready():
            if self.binary == BINARY and self.try_run("cluster", "confirm-clock", env=self.env).exit_code != 0:
                return False
            return self.get_status().get("healthy")

        wait_until(is_ready, 60, "a healthy cluster with a confirmed clock")

    def lose_quorum(self, lost_nodes=(1, 2)):
        """Empties the disks of `lost_nodes`, and starts every node that is stopped."""
        for node in lost_nodes:
            self.stop_node(node)
        for node in lost_nodes:
            self.empty_disk(node)
        for node in set(self.node_ids) - set(self.processes):
            self.start_node(node)

        def is_stalled(status):
            return status.get("stalled_shards") and all(node["up"] for node in status["nodes"])

        wait_until(lambda: is_stalled(self.get_status()), 60, "a stalled shard")

    def export_items(self, household, time_ms, *options):
        """Returns each key with its value, or None if the command refuses."""
        result = self.try_run("household", "export", "--household", household, "--at", time_ms, *options)
        if result.exit_code != 0:
            print("export:", result)
            return None
        return {line["key"]: line.get("value", "<deleted>") for line in map(json.loads, result.stdout.splitlines())}

    def get_status(self):
        return self.try_run("cluster", "status").parse_json()

    def wait_until_healthy(self):
        wait_until(lambda: self.get_status().get("healthy"), 60, "a healthy cluster")

    def try_run(self, *arguments, **options):
        return run_cli(self.binary, *arguments, "--cluster", self.directory, **options)

    def run(self, *arguments, **options):
        result = self.try_run(*arguments, **options)
        require(result.exit_code == 0, f"{arguments[:2]}: {result}")
        return result.parse_json()

    def create_location(self, name):
        (self.root / name).mkdir()
        return self.root / name

    def create_household(self, *options):
        return self.run("household", "create", "--name", "example", *options)["household"]

    def join_device(self, household, name, role="owner"):
        device = Device(self.root, name, self.binary)
        invite = self.run("household", "invite", "--household", household, "--member", "gisela", "--role", role)
        device.id = device.run("join", "--name", name, invite["invite"])["device"]
        device.run("sync")
        return device

    def try_call_service(self, household, operation, node=None, http_timeout_s=60, **parameters):
        port = self.base_port + 10 * ((node or min(self.processes)) - 1) + 1
        url = f"http://127.0.0.1:{port}/v1/households/{household}/{operation}"
        return post_json(url, self.service_token, parameters, http_timeout_s)

    def call_service(self, household, operation, **parameters):
        status, body = self.try_call_service(household, operation, **parameters)
        require(status == 200, f"{operation}: status {status}: {body}")
        return body

    def get_values(self, household, key):
        """Returns None if the household does not exist."""
        status, body = self.try_call_service(household, "get", key=key)
        require(status in (200, 404), f"get: status {status}: {body}")
        return sorted(version.get("value", "<deleted>") for version in body["versions"]) if status == 200 else None


def run_script(scenario):
    root, exit_code = Path(tempfile.mkdtemp()), 0
    try:
        scenario(root)
        print("ok")
    except Violation as violation:
        print(violation)
        exit_code = 1
    except BaseException:
        traceback.print_exc()
        exit_code = 2
    finally:
        for process in PROCESSES:
            process.kill()
            process.wait()
        for directory in MOUNTS:
            subprocess.run(["umount", directory])
        if not os.environ.get("KEEP_DIRECTORY"):
            shutil.rmtree(root, ignore_errors=True)
    sys.stdout.flush()
    os._exit(exit_code)
