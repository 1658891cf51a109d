"""Runs `cases.json` against the commands, a daemon, the cloud and Python. `sdk/typescript/test` runs it too.

A step is `[operation, parameters, expected...]`. The result must have the fields of one `expected`, whose `error` is
a part of the message. `"$N"` is the token of step N. `put_remotely` is another device's write, followed by a sync.

Needs `homestate` on PATH, the installed wheel, and a running cluster in HOMESTATE_CLUSTER.
"""

import json
import os
import re
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import pytest

import homestate

TABLE = json.loads(Path(__file__).with_name("cases.json").read_text(encoding="utf-8"))
# Takes an operation and its parameters, and returns the document of the HTTP API.
Client = Callable[[str, dict[str, Any]], Any]


def run_command(*arguments: object, stdin: Any = None) -> Any:
    command = ["homestate", *map(str, arguments), "--json"]
    result = subprocess.run(command, input=json.dumps(stdin), capture_output=True, text=True, timeout=90)
    return json.loads(result.stdout) if result.stdout else {"error": result.stderr}


def call_command(directory: Path, operation: str, parameters: dict[str, Any]) -> Any:
    arguments = {"submit": ["action", "submit", "-"], "report": ["action", "report"]}.get(operation, [operation])
    for name, value in parameters.items() if operation != "submit" else []:
        arguments.append(f"--{name}={value}" if name in ("replaces", "outcome") else value)
    return run_command(*arguments, "--dir", directory, stdin=parameters)


def call_http(url: str, token: str, operation: str, parameters: dict[str, Any]) -> Any:
    if operation == "submit":
        operation, parameters = "action/submit", {"action": parameters}
    elif operation == "report":
        report = {"outcome": parameters["outcome"]}
        operation, parameters = "action/report", {"request_id": parameters["request_id"], "report": report}
    elif operation == "sync" and "/households/" in url:
        return {}
    headers = {"Authorization": f"Bearer {token}", "Homestate-Session": "conformance"}
    request = urllib.request.Request(f"{url}/{operation}", json.dumps(parameters).encode(), headers)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=90) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        return json.load(error)


def call_python(device: homestate.Device, operation: str, parameters: dict[str, Any]) -> Any:
    try:
        if operation == "submit":
            writes = {write["key"]: write["value"] for write in parameters.get("writes", [])}
            status = device.submit_action(homestate.Action(**parameters | {"writes": writes}))
        elif operation == "report":
            status = device.report_outcome(parameters["request_id"], homestate.Outcome[parameters["outcome"].upper()])
        else:
            result = getattr(device, operation)(**parameters)
            if operation == "get":
                versions = [{"value": version.value.decode()} for version in result.versions]
                return {"versions": versions, "token": result.token}
            if operation == "list":
                return {"items": [{"key": item.key} for item in result], "token": result.token}
            return {}
    except homestate.HomestateError as error:
        return {"error": str(error)}
    names = {name: getattr(status, name) for name in ("state", "reason", "outcome")}
    return {name: getattr(value, "name", str(value)).lower() for name, value in names.items()} | {
        "changed_keys": status.changed_keys
    }


def start_daemon(directory: Path, stack: ExitStack) -> Client:
    process = stack.enter_context(subprocess.Popen(["homestate", "serve", "--dir", directory]))
    stack.callback(process.terminate)
    while "error" in run_command("console", "--dir", directory):
        assert process.poll() is None
        time.sleep(0.05)
    endpoint = json.loads((directory / "daemon.json").read_text())
    return partial(call_http, f"http://{endpoint['http_address']}/v1", endpoint["token"])


@pytest.fixture(scope="module", params=["commands", "daemon", "cloud", "python"])
def clients(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[list[Client]]:
    """Yields the client under test, and another device of its household."""
    root, cluster = tmp_path_factory.mktemp("conformance"), Path(os.environ["HOMESTATE_CLUSTER"])
    run_household_command = partial(run_command, "household", stdin=TABLE["policy"])
    household = run_household_command("create", "--name=test", "--policy=-", "--cluster", cluster)["household"]
    with pytest.MonkeyPatch.context() as patch, ExitStack() as stack:
        patch.setenv("XDG_STATE_HOME", str(root / "state"))
        for name in ("laptop", "phone"):
            options = [f"--household={household}", "--member=gisela", "--role=owner", "--cluster", cluster]
            run_command(
                "join", "--name", name, run_household_command("invite", *options)["invite"], "--dir", root / name
            )
        client: Client = partial(call_command, root / "laptop")
        if request.param == "daemon":
            client = start_daemon(root / "laptop", stack)
        elif request.param == "cloud":
            address = json.loads((cluster / "cluster.json").read_text())["nodes"][0]["http_address"]
            token = (cluster / "service.token").read_text().strip()
            client = partial(call_http, f"http://{address}/v1/households/{household}", token)
        elif request.param == "python":
            client = partial(call_python, stack.enter_context(homestate.Device(root / "laptop")))
        yield [client, partial(call_command, root / "phone")]


def has_fields(result: dict[str, Any], expected: dict[str, Any]) -> bool:
    if "error" in expected or "error" in result:
        return "error" in expected and expected["error"] in result.get("error", "")
    values = sorted(version["value"] for version in result.get("versions", []) if isinstance(version, dict))
    result = result | {"values": values, "keys": [item["key"] for item in result.get("items", [])]}
    return all(result.get(name) == value for name, value in expected.items())


@pytest.mark.parametrize("name", TABLE["cases"])
def test_case(clients: list[Client], name: str) -> None:
    (client, remote), results = clients, []
    for operation, parameters, *alternatives in TABLE["cases"][name]:
        text = re.sub(r"\$(\d+)", lambda match: results[int(match[1])]["token"], json.dumps(parameters))
        calls = [(client, operation, json.loads(text))]
        if operation == "put_remotely":
            calls = [(remote, "put", parameters), (remote, "sync", {}), (client, "sync", {})]
        for call, *arguments in calls:
            result = call(*arguments)
            assert any(has_fields(result, expected) for expected in alternatives or [{}]), (arguments, result)
        results.append(result)
