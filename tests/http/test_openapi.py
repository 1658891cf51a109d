"""Runs schemathesis against the OpenAPI documents of the daemon, the service API and the admin API.

It leaves out each operation that would dial a generated address, write to a generated path, or end the cluster,
and those whose bodies are not JSON.
"""

import json
import os
import subprocess
from pathlib import Path

from conftest import Cluster, run_command, run_process

EXAMPLE_COUNT = os.environ.get("OPENAPI_EXAMPLE_COUNT", "20")
SEED = os.environ.get("OPENAPI_SEED", "1")
CONFIG = """
[parameters]
"path.household" = "{household}"
"path.replica" = "{household}"

[checks]
negative_data_rejection.expected-statuses = [400, 403, 404, 405, 409, 412, 428]

# `reject_other_unavailability` of openapi_checks.py judges their 503.
[[operations]]
include-path-regex = "/(erase|scope/delete|member/remove)$"
checks.not_a_server_error.expected-statuses = ["2xx", "4xx", 503]
"""
CLUSTER_PATHS = "cluster(/(configuration|escrow|leader-zones|outbox|webhooks|shards/.*))?"
ADMIN_PATHS = f"^/v1/admin/(household.*|{CLUSTER_PATHS}|node(/replicas.*)?)$"


def run_schemathesis(url: str, token: str, household: str, directory: Path, *options: str) -> None:
    (directory / "schemathesis.toml").write_text(CONFIG.format(household=household))
    command = ["schemathesis", "run", url, "--header", f"Authorization: Bearer {token}", "--checks", "all"]
    # A schema cannot say which tokens, ids and names exist, so a valid request may be refused.
    command += ["--exclude-checks", "positive_data_acceptance"]
    command += ["--max-examples", EXAMPLE_COUNT, "--seed", SEED, "--phases", "coverage,fuzzing"]
    command += ["--suppress-health-check", "all", "--request-timeout", "90", *options]
    hooks = {"SCHEMATHESIS_HOOKS": "openapi_checks", "PYTHONPATH": str(Path(__file__).parent)}
    environment = os.environ | hooks | {"NO_PROXY": "*"}
    result = subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)
    print(result.stdout, result.stderr)
    assert result.returncode == 0


def create_household(cluster: Cluster) -> str:
    return str(cluster.run_command("household", "create", "--name", "home")["household"])


def test_service_api_conforms(cluster: Cluster, tmp_path: Path) -> None:
    url, options = f"{cluster.urls[0]}/openapi.json", ["--exclude-path-regex", "/stream$|/events$"]
    run_schemathesis(url, cluster.read_token("service"), create_household(cluster), tmp_path, *options)


def test_daemon_api_conforms(cluster: Cluster, tmp_path: Path) -> None:
    household, device = create_household(cluster), tmp_path / "device"
    invite = cluster.run_command("household", "invite", "--household", household, "--member", "kim", "--role", "owner")
    run_command("join", "--dir", device, "--name", "hub", invite["invite"])
    with run_process("serve", "--dir", device, ready_file=device / "daemon.json"):
        url = f"http://{json.loads((device / 'daemon.json').read_text())['http_address']}/openapi.json"
        options = ["--exclude-path-regex", "/stream$|^/v1/(sync|cloud/set|import)$"]
        run_schemathesis(url, (device / "http-token").read_text().strip(), household, tmp_path, *options)


def test_admin_api_conforms(cluster: Cluster, tmp_path: Path) -> None:
    options = ["--include-path-regex", ADMIN_PATHS, "--exclude-path-regex", "/export$"]
    options += ["--exclude-operation-id", "delete_household", "--header", "Homestate-Command: 0/1"]
    url = f"{cluster.urls[0]}/v1/admin/openapi.json"
    run_schemathesis(url, cluster.read_token("admin"), create_household(cluster), tmp_path, *options)
