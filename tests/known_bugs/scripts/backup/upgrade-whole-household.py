# Needs 3 cores for 180 s.
"""A household with every kind of unfinished work is killed and upgraded, from each release and through all of them.

With UPGRADE_KILLS set, the new nodes and devices are first killed at each disk sync in turn.
Finally the cluster is restored from the earlier release's backup, and from the archive that both have written.

Needs strace and the programs of `RELEASE_VARIABLES`.
UPGRADE_PATHS selects paths, such as `0.1.0,0.2.0 0.3.0`.
"""

import itertools
import json
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from common import (
    BINARY,
    Cluster,
    Device,
    WebhookTarget,
    check_equal,
    require,
    run_script,
    start_process,
    wait_until,
)

RELEASE_VARIABLES = {
    "0.1.0": "OLD_HOMESTATE",
    "0.2.0": "FD4C218_HOMESTATE",
    "0.3.0": "HOMESTATE_0_3_0",
    "0.4.0": "HOMESTATE_0_4_0",
}
UPGRADE_PATHS = os.environ.get("UPGRADE_PATHS", "0.1.0 0.2.0 0.3.0 0.4.0 0.1.0,0.2.0,0.3.0,0.4.0").split()
TIMEOUT_S = 120
POLICY = {"kinds": {"gated": {}, "escrow": {"consistency": "escrow"}, "local": {"consistency": "local"}}}
ACTION_FIELDS = ("state", "outcome", "charged", "contested", "spend")
NODE_KILL_COUNT = 12
# An idle node may never reach a given sync.
NODE_KILL_TIMEOUT_S = 3
Json = dict[str, Any]


def build_killer(step: int) -> list[str]:
    """Returns a command prefix that kills the program when a thread makes a listed call for the `step`th time."""
    calls = "fsync,fdatasync,?rename,?renameat,renameat2"
    return ["strace", "-Dfqq", "-o", os.devnull, f"--trace={calls}", f"--inject={calls}:signal=KILL:when={step}"]


def interrupt_device_migration(device: Device) -> None:
    """A run keeps its completed steps, so each round starts with the first step again."""
    for last_step in itertools.count(1):
        for step in range(1, last_step + 1):
            command = [*build_killer(step), BINARY, "status", "--dir", device.directory]
            result = subprocess.run(command, env=device.env, capture_output=True, timeout=TIMEOUT_S)
            if result.returncode != -signal.SIGKILL:
                check_equal(result.returncode, 0, f"{device.name}: the exit code after a kill ({result.stderr!r})")
                # The earlier program refuses a store that was migrated.
                require(
                    last_step > 1 or device.try_run("status").exit_code == 0,
                    f"{device.name} was killed in its migration",
                )
                return


def interrupt_node_migration(cluster: Cluster) -> None:
    for step in range(1, NODE_KILL_COUNT + 1):
        for node in cluster.node_ids:
            command = [
                *build_killer(step),
                BINARY,
                "server",
                "--config",
                cluster.get_node_directory(node) / "node.toml",
            ]
            cluster.processes[node] = start_process(command, stderr=subprocess.DEVNULL)
        processes, deadline = list(cluster.processes.values()), time.monotonic() + NODE_KILL_TIMEOUT_S
        while any(process.poll() is None for process in processes) and time.monotonic() < deadline:
            time.sleep(0.05)
        cluster.stop_nodes()
        check_equal(
            {process.returncode for process in processes}, {-signal.SIGKILL}, f"the nodes' exits at step {step}"
        )


def call_tools(device: Device, *calls: tuple[str, Json]) -> list[Json]:
    """Returns the results of one offline MCP session."""
    command = [device.binary, "mcp", "--offline", "--dir", device.directory]
    process = start_process(command, env=device.env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    client = {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "test", "version": "1"}}
    print(
        json.dumps({"jsonrpc": "2.0", "id": 0, "method": "initialize", "params": client}),
        file=process.stdin,
        flush=True,
    )
    process.stdout.readline()
    print(json.dumps({"jsonrpc": "2.0", "method": "notifications/initialized"}), file=process.stdin, flush=True)
    results = []
    for index, (name, arguments) in enumerate(calls, 1):
        request = {
            "jsonrpc": "2.0",
            "id": index,
            "method": "tools/call",
            "params": {"name": name, "arguments": arguments},
        }
        print(json.dumps(request), file=process.stdin, flush=True)
        results.append(json.loads(process.stdout.readline())["result"])
        require(not results[-1].get("isError"), f"{name}: {results[-1]}")
    process.communicate(timeout=TIMEOUT_S)
    return results


def list_items(device: Device) -> list[Json]:
    return sorted(map(json.loads, device.try_run("export").stdout.splitlines()), key=json.dumps)


def get_view(device: Device) -> Json:
    budget, status = device.run("budget", "show", "food"), device.run("status")
    actions = {action["request_id"]: action for action in device.run("action", "list")["actions"]}
    return {
        "items": list_items(device),
        "budget": [budget[field] for field in ("spent", "local_share")],
        "status": [status[field] for field in ("held_actions", "conflict_count")],
        **{name: [action.get(field) for field in ACTION_FIELDS] for name, action in actions.items()},
    }


class Household:
    def __init__(self, root: Path, binary: str, target: WebhookTarget) -> None:
        self.cluster = Cluster(root, binary=binary, shard_count=2, webhook_target=target)
        self.id, self.location = self.cluster.create_household(), self.cluster.create_location("backups")
        self.devices = [self.cluster.join_device(self.id, name) for name in ("phone", "watch", "laptop")]
        self.effects_path, self.submissions, self.tokens = root / "effects", [], {}
        self.effects_path.touch()
        self.handler = ("--exec", f"cat >> {self.effects_path}")
        phone = self.devices[0]
        phone.run(
            "budget", "set", "food", "--limit", 100_000, "--currency", "EUR", "--escrow", 900, "--period", "month"
        )
        phone.run("policy", "set", "-", stdin=json.dumps(POLICY))
        phone.run("budget", "split", "food", "phone=400", "watch=300")
        self.sync_devices()

    def sync_devices(self, *options: str) -> None:
        for device in self.devices * 3:
            device.run("sync", *options)

    def submit_action(self, device: Device, action: Json, expected_state: str, *options: str) -> None:
        timeout = () if "--timeout" in options else ("--timeout", TIMEOUT_S)
        status = device.submit_action({"kind": "gated", "executor": "none", **action}, *options, *timeout)
        require(status["state"] == expected_state, f"{action['request_id']} is {expected_state}: {status}")
        self.submissions.append((device, {"kind": "gated", "executor": "none", **action}))

    def add_unfinished_work(self, release: str) -> None:
        """Charges 1,111 once all of it has been decided."""
        phone, watch, laptop = self.devices

        def build_action(name: str, amount: int = 0, **fields: object) -> Json:
            spend = {"spend": {"budget": "food", "amount": amount}} if amount else {}
            return {"request_id": f"{release}-{name}", **spend, **fields}

        rules = f"rule/{release}/"
        phone.run("put", f"{release}/token", "first")
        for device in (phone, watch, laptop):
            device.run("sync")
        self.tokens[release] = [phone.run("get", f"{release}/token")["token"], phone.run("list", rules)["token"]]
        watch.run("put", f"{rules}late", "never")
        self.submit_action(phone, build_action("contested", reads=self.tokens[release][1:]), "committed")
        watch.run("sync")
        phone.run("sync")
        self.submit_action(phone, build_action("done", 1000, executor="device"), "committed", *self.handler)
        self.cluster.run("cluster", "backup", "--location", self.location)
        self.cluster.run("cluster", "pause-outbox")
        self.submit_action(phone, build_action("webhook", executor="cloud"), "committed")
        self.submit_action(phone, build_action("fresh", fresh_from=[laptop.id]), "held", "--timeout", "2")
        self.submit_action(phone, build_action("no-handler", executor="device"), "held", "--timeout", "2")
        writes = [{"key": f"{release}/booked", "value": "yes"}]
        self.submit_action(phone, build_action("unsent", 100, writes=writes), "held", "--offline")
        self.submit_action(phone, build_action("cancelled", 5000), "held", "--offline")
        phone.run("action", "cancel", f"{release}-cancelled")
        self.submit_action(phone, build_action("escrow", 10, kind="escrow"), "committed", "--offline")
        self.submit_action(phone, build_action("unsent-2"), "held", "--offline")
        self.submit_action(watch, build_action("watch", 1, kind="escrow"), "committed", "--offline")
        action = build_action("local", kind="local", executor="device")
        self.submit_action(watch, action, "committed", "--offline", *self.handler)
        phone.run("budget", "transfer", "food", "watch", 20)
        for device in (phone, watch):
            device.run("put", f"{release}/conflict", device.name)
        call_tools(
            watch,
            ("recall", {"prefix": f"{release}/model"}),
            ("remember", {"key": f"{release}/model", "value": "note"}),
            ("submit_action", {"request_id": f"{release}-model", "kind": "gated", "executor": "none"}),
        )
        # The daemon leaves a WAL without a checkpoint.
        command = [phone.binary, "serve", "--offline", "--dir", phone.directory]
        daemon = start_process(command, env=phone.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait_until((phone.directory / "daemon.json").exists, TIMEOUT_S, "the daemon")
        phone.run("put", f"{release}/wal", "saved")
        self.views = [get_view(device) for device in self.devices]
        daemon.kill()
        daemon.wait()
        (phone.directory / "daemon.json").unlink()

    def upgrade_programs(self, binary: str, *, is_interrupted: bool = False) -> None:
        self.cluster.stop_nodes()
        if is_interrupted:
            interrupt_node_migration(self.cluster)
            for device in self.devices:
                interrupt_device_migration(device)
        self.cluster.binary = binary
        self.cluster.start_nodes()
        for device in self.devices:
            device.binary = binary

    def check_views(self) -> None:
        for device, expected in zip(self.devices, self.views, strict=True):
            view = get_view(device)
            for name in expected | view:
                check_equal(view.get(name), expected.get(name), f"{device.name}: {name} after the upgrade")
            check_equal(device.try_run("verify").exit_code, 0, f"{device.name}: verify")
            check_equal(device.run("status").get("guard_problem"), None, f"{device.name}: guard_problem")

    def check_results(self, releases: list[str], target: WebhookTarget) -> None:
        phone, watch, laptop = self.devices
        self.cluster.run("cluster", "resume-outbox")
        self.sync_devices(*self.handler)
        wait_until(lambda: len(target.request_ids) >= len(releases), TIMEOUT_S, "the webhooks")
        for device, action in self.submissions:
            expected = "refused" if action["request_id"].endswith("cancelled") else "committed"
            result = device.try_run("action", "submit", "-", *self.handler, stdin=json.dumps(action))
            check_equal(result.parse_json().get("state"), expected, f"the retry of {action['request_id']}: {result}")
        self.sync_devices(*self.handler)
        effects = sorted(json.loads(line)["request_id"] for line in self.effects_path.read_text().splitlines())
        expected = [f"{release}-{name}" for release in releases for name in ("done", "local", "no-handler")]
        check_equal(effects, expected, "the effects")
        check_equal(sorted(target.request_ids), [f"{release}-webhook" for release in releases], "the webhooks")
        for device in self.devices:
            budget = device.run("budget", "show", "food")
            check_equal((budget["spent"], budget["overdraft"]), (1111 * len(releases), 0), f"{device.name}: {budget}")
            check_equal(list_items(device), list_items(laptop), f"{device.name}: the items")
        share, (_, earlier_share) = watch.run("budget", "show", "food")["local_share"], self.views[1]["budget"]
        check_equal(share, earlier_share + 20, "the watch's share after the last transfer")
        for release in releases:
            expected = {"booked": ["yes"], "conflict": ["phone", "watch"], "model": ["note"], "wal": ["saved"]}
            for name, values in expected.items():
                check_equal(self.cluster.get_values(self.id, f"{release}/{name}"), values, f"{release}/{name}")
            check_equal(laptop.run("action", "status", f"{release}-model")["state"], "committed", "the model's action")
            check_equal(phone.run("action", "status", f"{release}-contested")["contested"], True, "contested")
            check_equal(phone.run("action", "status", f"{release}-done")["contested"], False, "an action without reads")

    def check_tokens(self) -> None:
        phone = self.devices[0]
        for release, tokens in self.tokens.items():
            for token, expected in zip(tokens, ("committed", "refused"), strict=True):
                action = {"request_id": f"{release}-{expected}", "kind": "gated", "executor": "none", "reads": [token]}
                check_equal(phone.submit_action(action)["state"], expected, f"an action with a token of {release}")
            phone.run("put", f"{release}/token", "second", "--replaces", tokens[0])
            check_equal(phone.get_values(f"{release}/token"), ["second"], f"a put with a token of {release}")

    def is_archive_registered(self) -> bool:
        result = self.cluster.try_run("cluster", "verify-backup", "--location", self.location)
        return result.exit_code == 0 and result.parse_json()["new_lineage_cause"] is None

    def check_restore(self, releases: list[str], target: WebhookTarget) -> None:
        if releases[-1] == "0.1.0":
            # That release had no archive.
            self.cluster.run("cluster", "backup", "--location", self.location)
        # A new backup would hide the earlier one. Without it, the archive is registered in the background.
        wait_until(self.is_archive_registered, TIMEOUT_S, "the archive's registration")
        self.sync_devices()
        expected, webhook_ids = list_items(self.devices[0]), list(target.request_ids)
        self.cluster.call_service(self.id, "put", key="service", value="archived")
        self.cluster.replace_all_disks()
        self.cluster.run("cluster", "restore", "--location", self.location)
        tablet = self.cluster.join_device(self.id, "tablet")
        check_equal(tablet.get_values("service"), ["archived"], "the last archived write")
        restored = [item for item in list_items(tablet) if item["key"] != "service"]
        check_equal(restored, expected, "the items before any device has reported")
        self.sync_devices(*self.handler)
        budget = self.devices[0].run("budget", "show", "food")
        check_equal((budget["spent"], budget["overdraft"]), (1111 * len(releases), 0), f"after the restore: {budget}")
        check_equal(target.request_ids, webhook_ids, "the webhooks after the restore")


def run_scenario(root: Path) -> None:
    target = WebhookTarget()
    for path in UPGRADE_PATHS:
        releases, directory = path.split(","), root / path
        directory.mkdir()
        target.request_ids.clear()
        household = Household(directory, os.environ[RELEASE_VARIABLES[releases[0]]], target)
        for release in releases:
            if release != releases[0]:
                household.upgrade_programs(os.environ[RELEASE_VARIABLES[release]])
            household.add_unfinished_work(release)
        household.upgrade_programs(BINARY, is_interrupted="UPGRADE_KILLS" in os.environ)
        household.check_views()
        household.check_results(releases, target)
        household.check_tokens()
        household.check_restore(releases, target)
        household.cluster.stop_nodes()


run_script(run_scenario)
