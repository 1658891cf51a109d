"""A cluster behind `deploy/haproxy.cfg`, and behind a balancer that chooses a node for each HTTP request."""

import socket
import ssl
import subprocess
from typing import Any

import pytest
import requests
from deployment import DEPLOY_DIRECTORY, NODE_IDS, TIMEOUT_S, Deployment, wait_until

PER_REQUEST_CONFIG = """
listen requests
    mode http
    bind "${LISTEN_ADDRESS}:7409" ssl crt "$BALANCER_CERTIFICATE"
    default-server ssl
    server node1 "${NODE_1}:7401"
    server node2 "${NODE_2}:7401"
    server node3 "${NODE_3}:7401"
"""
FORGED_HEADER = b"PROXY TCP4 192.0.2.1 192.0.2.2 1 2\r\n"


def write_balancer_certificate(deployment: Deployment) -> str:
    """The balancer gets a certificate of its own, which the cluster directory's `ca.pem` then lists too."""
    path, subject = deployment.directory / "balancer.pem", f"subjectAltName=IP:{deployment.balancer_host}"
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=balancer", "-out", path]
    command += ["-keyout", f"{path}.key", "-addext", subject, "-addext", "basicConstraints=critical,CA:FALSE"]
    subprocess.run(command, check=True, capture_output=True)
    with (deployment.cluster_directory / "ca.pem").open("a") as roots:
        roots.write("\n" + path.read_text())
    return str(path)


def start_balanced_cluster(deployment: Deployment, send_option: str = "send-proxy-v2") -> None:
    host = deployment.balancer_host
    deployment.init_cluster("--public-address", f"{host}:7400", "--api-host", host)
    deployment.start_cluster("--trusted-proxy", host)
    config = (DEPLOY_DIRECTORY / "haproxy.cfg").read_text().replace("send-proxy-v2", send_option)
    path = deployment.directory / "haproxy.cfg"
    path.write_text(
        "global\n    maxconn 256\n    nbthread 1\n"
        + config.replace("\ndefaults\n", f"\ndefaults\n    source {host}\n")
        + PER_REQUEST_CONFIG
    )
    environment = {f"NODE_{node}": deployment.get_host(node) for node in NODE_IDS}
    environment |= {"LISTEN_ADDRESS": host, "CLUSTER_CA": str(deployment.cluster_directory / "ca.pem")}
    environment["BALANCER_CERTIFICATE"] = write_balancer_certificate(deployment)
    deployment.start_process("haproxy", ["haproxy", "-db", "-f", path], environment)
    wait_until(lambda: list_answering_nodes(deployment, 7401) == set(NODE_IDS))


def list_answering_nodes(deployment: Deployment, port: int) -> set[int]:
    url = f"https://{deployment.balancer_host}:{port}/livez"
    try:
        return {deployment.send_request("GET", url).json()["node"] for _ in range(6)}
    except (requests.ConnectionError, requests.JSONDecodeError):
        return set()


def call_api(deployment: Deployment, port: int, method: str, path: str, body: Any = None) -> Any:
    """Repeats a request once with its tag, as `docs/operations.md` says. The repetition goes to another node."""
    url, api = f"https://{deployment.balancer_host}:{port}/v1{path}", "admin" if "/admin/" in path else "service"
    response = deployment.send_request(method, url, api, json=body)
    if response.status_code == 428:
        response = deployment.send_request(method, url, api, json=body, headers={"If-Match": response.headers["ETag"]})
    assert response.status_code == 200, response.text
    return response.json()


def list_client_hosts(deployment: Deployment, node: int, message: str) -> set[str]:
    return {entry["client"].rpartition(":")[0] for entry in deployment.read_log(node, message)}


def exercise_apis(deployment: Deployment, port: int, name: str) -> None:
    body = {"name": name, "external_id": name}
    (household,) = {call_api(deployment, port, "POST", "/admin/households", body)["household"] for _ in NODE_IDS}
    for number in NODE_IDS:
        quota = call_api(deployment, port, "PUT", f"/admin/households/{household}/quota", {"quota_bytes": number << 20})
        assert quota["quota_bytes"] == number << 20
        call_api(deployment, port, "PUT", "/admin/cluster/outbox", {"paused": number < 3})
        assert call_api(deployment, port, "GET", "/admin/cluster")["outbox_paused"] == (number < 3)
        call_api(deployment, port, "POST", f"/households/{household}/put", {"key": "note", "value": str(number)})
        item = call_api(deployment, port, "POST", f"/households/{household}/get", {"key": "note"})
        assert [version["value"] for version in item["versions"]] == [str(number)]

    location, option = deployment.directory / "backups", f"--api-address={deployment.balancer_host}:{port}"
    location.mkdir(exist_ok=True)
    assert deployment.run_command("cluster", "status", option)["stalled_shards"] == []
    backup = deployment.run_command("cluster", "backup", "--location", location, "--keep", 1, option)["backup"]
    assert deployment.run_command("cluster", "verify-backup", "--location", location, option)["backup"] == backup
    assert deployment.run_command("cluster", "show-archive", option)["location"] == str(location)
    deployment.run_command("household", "delete", "--household", household, "--yes", option)


@pytest.mark.parametrize("port", [7401, 7409], ids=["per connection", "per request"])
def test_apis_work_round_robin_and_after_a_node_is_killed(deployment: Deployment, port: int) -> None:
    start_balanced_cluster(deployment)
    assert list_answering_nodes(deployment, port) == set(NODE_IDS)
    exercise_apis(deployment, port, "three nodes")
    deployment.kill_process("node-1")
    wait_until(lambda: list_answering_nodes(deployment, port) == {2, 3})
    wait_until(lambda: deployment.run_command("cluster", "status")["stalled_shards"] == [])
    exercise_apis(deployment, port, "two nodes")


@pytest.mark.parametrize("send_option", ["send-proxy", "send-proxy-v2 proxy-v2-options crc32c"])
def test_devices_and_addresses_pass_through_the_proxy_protocol(deployment: Deployment, send_option: str) -> None:
    start_balanced_cluster(deployment, send_option)
    body = {"name": "Gisela", "external_id": "1"}
    (household,) = {call_api(deployment, 7401, "POST", "/admin/households", body)["household"] for _ in NODE_IDS}
    phone, laptop = deployment.join_device("phone", household), deployment.join_device("laptop", household)
    expected = {f"note/{number}": str(number) for number in range(6)}
    for key, value in expected.items():
        deployment.upload_value(phone, key, value)
    for node in NODE_IDS:
        wait_until(lambda node=node: deployment.client_host in list_client_hosts(deployment, node, "admin operation"))
        # A device's socket has the default source address of loopback, and the balancer's has `balancer_host`.
        assert wait_until(lambda node=node: list_client_hosts(deployment, node, "a device has connected")) == {
            "127.0.0.1"
        }

    def count_sessions(node: int) -> int:
        return len(deployment.read_log(node, "a device has connected"))

    session_counts = {node: count_sessions(node) for node in NODE_IDS}
    deployment.start_process("daemon", ["homestate", "serve", "--dir", laptop], {})
    wait_until(lambda: (laptop / "daemon.json").exists())
    node = wait_until(lambda: next((node for node in NODE_IDS if count_sessions(node) > session_counts[node]), None))
    deployment.kill_process(f"node-{node}")
    deployment.upload_value(phone, "note/late", "after the kill")
    wait_until(lambda: deployment.run_program("get", "--dir", laptop, "note/late")["versions"])
    assert deployment.download_values(laptop) == expected | {"note/late": "after the kill"}


def test_only_a_trusted_proxy_can_set_an_address(deployment: Deployment) -> None:
    deployment.init_cluster()
    deployment.start_cluster("--trusted-proxy", deployment.balancer_host)

    def send_admin_request(source_host: str, port: int, header: bytes) -> bool:
        context = ssl.create_default_context(cafile=deployment.cluster_directory / "ca.pem")
        with socket.create_connection((deployment.get_host(1), port), TIMEOUT_S, (source_host, 0)) as connection:
            try:
                connection.sendall(header)
                with context.wrap_socket(connection, server_hostname=deployment.get_host(1)) as stream:
                    stream.sendall(b"POST /v1/admin/households HTTP/1.0\r\n\r\n")
                    return b" 401 " in stream.recv(100)
            except (ssl.SSLError, ConnectionError):
                return False

    assert not send_admin_request(deployment.client_host, 7404, FORGED_HEADER)
    assert not send_admin_request(deployment.client_host, 7401, FORGED_HEADER)
    assert not send_admin_request(deployment.balancer_host, 7401, FORGED_HEADER)
    assert not send_admin_request(deployment.balancer_host, 7404, b"")
    assert send_admin_request(deployment.balancer_host, 7404, FORGED_HEADER.replace(b"192.0.2.1", b"192.0.2.9"))
    wait_until(lambda: "192.0.2.9" in list_client_hosts(deployment, 1, "admin operation"))
    assert "192.0.2.1" not in list_client_hosts(deployment, 1, "admin operation")

    deployment.kill_process("node-1")
    deployment.start_node(1)
    wait_until(lambda: deployment.probe_node(1, "/livez") == 200)
    for port in [7403, 7404]:
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection((deployment.get_host(1), port))
