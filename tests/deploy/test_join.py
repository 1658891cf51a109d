"""Join secrets, and the liveness and readiness checks."""

import base64
import json
import secrets
import shutil
import socket
import ssl
import time

import pytest
from deployment import NODE_IDS, Deployment, wait_until

# Several times the delay after which empty nodes with a bootstrap marker form a cluster.
OBSERVATION_S = 5


def assert_live_and_unready(deployment: Deployment, nodes: list[int]) -> None:
    wait_until(lambda: all(deployment.probe_node(node, "/livez") == 200 for node in nodes))
    time.sleep(OBSERVATION_S)
    for node in nodes:
        assert [deployment.probe_node(node, path) for path in ["/livez", "/healthz", "/readyz"]] == [200, 503, 503]


def test_empty_disks_form_a_cluster_only_after_bootstrap(deployment: Deployment) -> None:
    deployment.init_cluster()
    for _ in ["new cluster", "every disk lost"]:
        for node in NODE_IDS:
            deployment.start_node(node)
        assert_live_and_unready(deployment, NODE_IDS)
        assert deployment.run_command("cluster", "bootstrap") == {"created": True}
        deployment.wait_until_ready(*NODE_IDS)
        for node in NODE_IDS:
            deployment.kill_process(f"node-{node}")
            shutil.rmtree(deployment.directory / f"data-{node}")


@pytest.mark.parametrize("has_old_disk", [False, True])
def test_replaced_disk_forms_no_quorum_with_a_node_that_missed_a_write(
    deployment: Deployment, has_old_disk: bool
) -> None:
    deployment.init_cluster()
    deployment.start_cluster()
    household = deployment.create_household()
    phone, laptop = deployment.join_device("phone", household), deployment.join_device("laptop", household)
    data_directory, old_directory = deployment.directory / "data-2", deployment.directory / "old"
    deployment.kill_process("node-2")
    shutil.copytree(data_directory, old_directory)
    deployment.start_node(2)
    deployment.wait_until_ready(2)

    deployment.kill_process("node-3")
    deployment.upload_value(phone, "note", "only on nodes 1 and 2")
    deployment.kill_process("node-1")
    deployment.kill_process("node-2")
    shutil.rmtree(data_directory)
    if has_old_disk:
        old_directory.rename(data_directory)
    deployment.start_node(2)
    deployment.start_node(3)
    assert_live_and_unready(deployment, [2, 3])
    assert deployment.run_command("cluster", "bootstrap") == {"created": False}

    deployment.start_node(1)
    deployment.wait_until_ready(*NODE_IDS)
    assert deployment.download_values(laptop) == {"note": "only on nodes 1 and 2"}


def test_added_node_is_ready_once_it_has_its_replicas(deployment: Deployment) -> None:
    deployment.init_cluster()
    deployment.start_cluster()
    deployment.run_command("cluster", "replace-node", "--node", 3, "--host", deployment.get_host(4))
    deployment.start_node(4)
    deployment.wait_until_ready(4)
    assert deployment.run_command("cluster", "status")["nodes"][3]["replica_count"] == 3
    deployment.run_command("cluster", "remove-node", "--node", 3)
    # The command waits for the remaining nodes, and not for the removed one.
    wait_until(lambda: deployment.probe_node(3, "/readyz") == 503)
    assert [deployment.probe_node(3, path) for path in ["/livez", "/readyz"]] == [200, 503]
    assert "no node 3" in deployment.run_command("cluster", "show-join-secret", "--node", 3, exit_code=1)["error"]


def test_node_is_healthy_and_unready_while_its_snapshots_arrive(deployment: Deployment) -> None:
    deployment.init_cluster()
    deployment.settings = "consensus.snapshot_bytes_per_second = 262144"
    deployment.start_cluster()
    household = deployment.create_household()
    url = f"https://{deployment.get_host(1)}:7401/v1/households/{household}/put"
    for number in range(6):
        body = {"key": f"photo/{number}", "value": secrets.token_urlsafe(512 << 10)}
        deployment.send_request("POST", url, "service", json=body).raise_for_status()
    deployment.kill_process("node-3")
    shutil.rmtree(deployment.directory / "data-3")
    deployment.start_node(3)
    wait_until(lambda: deployment.probe_node(3, "/healthz") == 200)
    assert deployment.probe_node(3, "/readyz") == 503
    deployment.wait_until_ready(3)
    replicas = deployment.send_request("GET", f"https://{deployment.get_host(3)}:7401/v1/admin/node").json()["replicas"]
    assert [3 in replica["voters"] for replica in replicas] == [True] * 4


def test_secret_has_only_the_credentials_of_its_node(deployment: Deployment) -> None:
    deployment.init_cluster()
    encoded = deployment.write_join_secret(1).read_text().strip().removeprefix("homestate-join-1.")
    text, directory = base64.urlsafe_b64decode(encoded + "==").decode(), deployment.cluster_directory

    def has_value(path: str, field: str) -> bool:
        return json.dumps(json.loads((directory / path).read_text())[field], separators=(",", ":")) in text

    assert has_value("nodes/1/credentials/node.json", "private_key")
    assert not has_value("nodes/2/credentials/node.json", "private_key")
    assert not has_value("authority.json", "node_key")
    assert not any((directory / f"{api}.token").read_text() in text for api in ["admin", "service"])


def test_bad_input_is_refused_with_its_cause(deployment: Deployment) -> None:
    deployment.init_cluster()
    secret, settings = deployment.write_join_secret(1), deployment.directory / "settings.toml"
    command = ["server", "--join-secret-file", secret, "--data-dir", deployment.directory / "data-2"]
    text = secret.read_text().strip()
    secret.write_text(f"{text[:76]}\n{text[76:]}\n", encoding="utf-8-sig", newline="\r\n")
    settings.write_text("[admission]\nretry_after_ms = 7\n")
    config = deployment.run_program(*command, "--settings", settings, "--zone", "eu/a", "--check")
    assert (config["admission"]["retry_after_ms"], config["node"]["zone"]) == (7, "eu/a")
    for content, cause in [
        ("node.id = 2", "`node`"),
        ("listen = 1", "listen"),
        ('trusted_proxies = ["::/0"]', "forge"),
    ]:
        settings.write_text(content)
        assert cause in deployment.run_program(*command, "--settings", settings, "--check", exit_code=1)["error"]

    deployment.start_cluster()
    deployment.kill_process("node-1")
    deployment.kill_process("node-2")
    settings.write_text(f'listen_ip = "{deployment.get_host(1)}"')
    assert "belongs to node 2" in deployment.run_program(*command, "--settings", settings, exit_code=1)["error"]
    secret.write_text(text[:-9])
    assert "truncated" in deployment.run_program(*command, exit_code=1)["error"]


def test_secrets_follow_replaced_credentials_and_a_reused_address(deployment: Deployment) -> None:
    deployment.init_cluster()
    deployment.start_cluster()
    household = deployment.create_household()
    phone = deployment.join_device("phone", household)
    deployment.run_command("cluster", "rotate-token", "admin")
    deployment.run_command("cluster", "rotate-token", "admin", "--finish")
    deployment.run_command("cluster", "replace-device-issuer")
    deployment.kill_process("node-1")
    deployment.run_command("cluster", "reissue-node", "--node", 1, "--api-host", "api.example.com")
    shutil.rmtree(deployment.directory / "data-1")
    deployment.start_node(1)
    deployment.wait_until_ready(1)
    context = ssl.create_default_context(cafile=deployment.cluster_directory / "ca.pem")
    with socket.create_connection((deployment.get_host(1), 7401)) as connection:
        context.wrap_socket(connection, server_hostname="api.example.com").close()
    deployment.upload_value(phone, "note", "after the replacements")

    # A StatefulSet that shrinks and grows again has a new node at the same address, with the drained volume.
    deployment.run_command("cluster", "add-node", "--node", f"zone-1={deployment.get_host(4)}")
    deployment.start_node(4)
    deployment.wait_until_ready(4)
    deployment.run_command("cluster", "remove-node", "--node", 4)
    deployment.kill_process("node-4")
    assert deployment.run_command("cluster", "add-node", "--node", f"zone-1={deployment.get_host(4)}")["id"] == 5
    settings = deployment.directory / "settings-4.toml"
    command = ["server", "--join-secret-file", deployment.write_join_secret(5), "--settings", settings, "--data-dir"]
    deployment.start_process("node-5", ["homestate", *command, deployment.directory / "data-4"], {})
    deployment.wait_until_ready(4)
    assert deployment.run_command("cluster", "status")["nodes"][-1]["id"] == 5
