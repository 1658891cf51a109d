"""Black-box driver for the command line. The first argument of the script is the homestate binary."""

import contextlib
import json
import os
import random
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

BINARY = Path(sys.argv[1]).resolve()
ACTION_EXIT_CODES = {"committed": 0, "held": 3, "refused": 4}
IS_CONTROL = "--control" in sys.argv


def check(condition, message):
    """Checks a step of the setup."""
    if not condition:
        raise RuntimeError(message)


def run_test(test):
    """Runs `test(cluster)`, which returns (is_right, message). Exits 0, 1, or 2 for a failed setup."""
    try:
        with start_cluster() as cluster:
            is_right, message = test(cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(message)
    sys.exit(0 if is_right else 1)


def check_equal(actual, expected, label):
    check(actual == expected, f"{label}: expected {expected!r}, got {actual!r}")


def wait_until(predicate, timeout_s, label):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        check(time.monotonic() < deadline, f"timeout after {timeout_s} s: {label}")
        time.sleep(0.1)


def run_cli(*arguments, stdin=None, env=None, exit_codes=(0,), launcher=()):
    """Returns (exit code, parsed stdout); stdout is None for an error exit."""
    command = [str(BINARY), *map(str, arguments), "--json"]
    result = subprocess.run([*launcher, *command], input=stdin, env=env, text=True, capture_output=True, timeout=120)
    check(
        result.returncode in exit_codes,
        f"{' '.join(command[1:3])} exited {result.returncode}: {result.stderr.strip()[-150:]!r}",
    )
    has_output = result.returncode in ACTION_EXIT_CODES.values()
    return result.returncode, json.loads(result.stdout) if has_output else None


def post_json(url, token, body, headers=None):
    request = urllib.request.Request(
        url, json.dumps(body).encode(), {"Authorization": f"Bearer {token}", **(headers or {})}
    )
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=90) as reply:
            return reply.status, json.load(reply)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


class Device:
    def __init__(self, root, name):
        self.directory = root / name
        self.effect_log = root / "effects.log"
        self.handler = f"cat > /dev/null; echo effect >> {self.effect_log}"
        self.env = {**os.environ, "XDG_STATE_HOME": str(root / f"{name}-state")}
        self.id = None
        self.launcher = ()

    def run_with_exit_code(self, *arguments, **options):
        return run_cli(*arguments, "--dir", self.directory, env=self.env, launcher=self.launcher, **options)

    def run(self, *arguments, **options):
        return self.run_with_exit_code(*arguments, **options)[1]

    def start(self, *arguments, **options):
        command = [str(BINARY), *arguments, "--dir", str(self.directory)]
        return subprocess.Popen(command, env=self.env, **options)

    def sync(self, *arguments):
        return self.run("sync", "--exec", self.handler, *arguments)

    def get_values(self, key):
        item = self.run("get", key)
        check_equal(item["conflict"], len(item["versions"]) > 1, f"conflict flag of {key}")
        return sorted("<deleted>" if version.get("deleted") else version["value"] for version in item["versions"])

    def submit_action(self, action, offline=False):
        flags = ["--offline"] if offline else []
        exit_code, result = self.run_with_exit_code(
            "action",
            "submit",
            "-",
            "--exec",
            self.handler,
            *flags,
            stdin=json.dumps({"executor": "device", **action}),
            exit_codes=(0, 3, 4),
        )
        check_equal(exit_code, ACTION_EXIT_CODES[result["state"]], "action exit code")
        return result

    def get_action(self, request_id):
        return self.run("action", "status", request_id, exit_codes=(0, 3, 4))


class Cluster:
    def __init__(self, root):
        self.root = root
        self.directory = root / "cluster"
        self.base_port = random.randrange(21000, 30000, 100)
        self.nodes = []
        self.processes = []
        self.env = dict(os.environ)
        self.start()

    def start(self):
        self.processes.append(
            subprocess.Popen(
                [BINARY, "cluster", "up", "--dir", self.directory, "--base-port", str(self.base_port)],
                env=self.env,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )
        manifest = self.directory / "cluster.json"
        wait_until(manifest.exists, 30, "cluster.json")
        self.nodes = json.loads(manifest.read_text())["nodes"]

    def create_household(self):
        self.household = self.run("household", "create", "--name", "example")["household"]

    def call_service(self, operation, **parameters):
        """Returns (HTTP status, parsed body) of the cloud service's API."""
        url = f"http://{self.nodes[0]['http_address']}/v1/households/{self.household}/{operation}"
        return post_json(url, (self.directory / "service.token").read_text().strip(), parameters)

    def run(self, *arguments, **options):
        return run_cli(*arguments, "--cluster", self.directory, env=self.env, **options)[1]

    def join_devices(self, *names, member="gisela", role="owner", options=()):
        devices = [Device(self.root, name) for name in names]
        for name, device in zip(names, devices, strict=False):
            invite = self.run("household", "invite", "--household", self.household, "--member", member, "--role", role)[
                "invite"
            ]
            device.id = device.run("join", "--name", name, *options, invite)["device"]
        sync_all(*devices)
        return devices

    def stop(self):
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            try:
                process.wait(timeout=10)
            except subprocess.TimeoutExpired:
                process.kill()


def sync_all(*devices):
    for _ in range(2):
        for device in devices:
            device.sync()


@contextlib.contextmanager
def start_cluster():
    with tempfile.TemporaryDirectory() as root:
        cluster = Cluster(Path(root))
        try:
            cluster.create_household()
            yield cluster
        finally:
            cluster.stop()
