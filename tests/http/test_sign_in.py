"""Sign-in with tokens from PyJWT, which shares no code with the server's library, and the provisioning token."""

import hashlib
import hmac
import json
import os
import select
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import jwt
import pytest
from conftest import Cluster, run_cluster, run_command, wait_until
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from jwt.utils import base64url_encode

ISSUER, AUDIENCE = "https://login.example.com", "homestate"
RSA_KEY = rsa.generate_private_key(65537, 2048)
KEYS = {
    "RS256": RSA_KEY,
    "PS512": RSA_KEY,
    "ES256": ec.generate_private_key(ec.SECP256R1()),
    "ES384": ec.generate_private_key(ec.SECP384R1()),
    "EdDSA": ed25519.Ed25519PrivateKey.generate(),
}
POLICY = {
    "kinds": {
        "order": {"consistency": "gated"},
        "unlock": {"consistency": "gated", "roles": ["owner"]},
        "book": {"consistency": "gated", "approval": {"roles": ["owner"]}},
    },
    "writers": {"rule/": {"members": ["gisela"]}},
}


def build_jwk(algorithm: str, key: Any, key_id: str) -> dict[str, Any]:
    return {**jwt.get_algorithm_by_name(algorithm).to_jwk(key, as_dict=True), "kid": key_id, "alg": algorithm}


def build_jwks() -> dict[str, Any]:
    keys = [build_jwk(algorithm, key.public_key(), algorithm) for algorithm, key in KEYS.items()]
    return {"keys": [*keys, build_jwk("HS256", b"s" * 32, "HS256"), {"kty": "future"}]}


def set_auth(cluster: Cluster, jwks: object, exit_code: int = 0, issuer: str = ISSUER) -> Any:
    arguments = ["--issuer", issuer, "--audience", AUDIENCE, "--jwks", jwks]
    return cluster.run_command("cluster", "set-auth", *arguments, exit_code=exit_code)


class Household:
    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.cluster, self.directory = cluster, directory
        self.id = cluster.run_command("household", "create", "--name", "home", "--policy", "-", stdin=POLICY)[
            "household"
        ]
        self.path = f"/v1/households/{self.id}"
        self.gisela, self.jonas = self.sign_token(), self.sign_token(member="jonas", role="member")

    def build_claims(self, **changes: Any) -> dict[str, Any]:
        claims = {"iss": ISSUER, "aud": AUDIENCE, "exp": int(time.time()) + 900, "household": self.id}
        claims |= {"member": "gisela", "role": "owner", **changes}
        return {name: value for name, value in claims.items() if value is not None}

    def sign_token(self, algorithm: str = "ES256", key: Any = None, key_id: str = "", **changes: Any) -> str:
        claims = self.build_claims(**changes)
        return jwt.encode(claims, key or KEYS[algorithm], algorithm, headers={"kid": key_id or algorithm})

    def list_statuses(self, token: str) -> set[int]:
        return self.cluster.list_statuses(token, "GET", f"{self.path}/get?key=k")

    def call(self, token: str, operation: str, status: int = 200, /, **body: Any) -> Any:
        response = self.cluster.send_request(token, "POST", f"{self.path}/{operation}", json=body)
        assert response.status_code == status, response.text
        return response.json()

    def submit_action(self, token: str, request_id: str, kind: str = "order", **fields: Any) -> Any:
        return self.call(token, "action/submit", action={"request_id": request_id, "kind": kind, **fields}, timeout_s=0)

    def join_device(self, token: str, name: str) -> None:
        self.run_command(name, "join", "--name", name, self.call(token, "device/invite")["invite"])
        self.run_command(name, "sync")

    def run_command(self, device: str, *arguments: object, exit_code: int = 0) -> Any:
        return run_command(*arguments, "--dir", self.directory / device, exit_code=exit_code)


@pytest.fixture
def home(cluster: Cluster, tmp_path: Path) -> Household:
    path = tmp_path / "jwks.json"
    path.write_text(json.dumps(build_jwks(), indent=1), encoding="utf-8-sig", newline="\r\n")
    set_auth(cluster, path)
    return Household(cluster, tmp_path)


@pytest.fixture
def jwks_server() -> Iterator[tuple[str, dict[str, Any]]]:
    """Yields the URL and the document that it serves."""
    document = build_jwks()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200 if document else 502)
            self.end_headers()
            self.wfile.write(json.dumps(document).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}/keys", document
        server.shutdown()


def test_every_asymmetric_algorithm_is_accepted(home: Household) -> None:
    tokens = [home.sign_token(algorithm) for algorithm in KEYS]
    tokens.append(jwt.encode(home.build_claims(aud=["other", AUDIENCE], exp=time.time() + 900.5), RSA_KEY, "RS256"))
    assert [home.list_statuses(token) for token in tokens] == [{200}] * len(tokens)


def test_invalid_tokens_are_refused_at_every_node(home: Household) -> None:
    header, _, signature = home.jonas.split(".")
    owner_claims = home.gisela.split(".")[1]
    message = base64url_encode(b'{"alg": "HS256", "kid": "RS256"}') + b"." + owner_claims.encode()
    public_key = RSA_KEY.public_key().public_bytes(Encoding.PEM, PublicFormat.SubjectPublicKeyInfo)
    tokens = {
        "expired": home.sign_token(exp=int(time.time()) - 1),
        "early": home.sign_token(nbf=int(time.time()) + 600),
        "issued in milliseconds": home.sign_token(iat=int(time.time() * 1000)),
        "issuer": home.sign_token(iss="https://other.example.com"),
        "audience": home.sign_token(aud="other"),
        "role": home.sign_token(role="operator"),
        "member": home.sign_token(member=""),
        "scopes": home.sign_token(scopes="gifts"),
        "unlisted key": home.sign_token(key=ec.generate_private_key(ec.SECP256R1())),
        "algorithm of the key": home.sign_token("RS512", RSA_KEY, "RS256"),
        "none": jwt.encode(home.build_claims(), "", "none"),
        "symmetric": home.sign_token("HS256", b"s" * 32),
        "public key as secret": (
            message + b"." + base64url_encode(hmac.digest(public_key, message, hashlib.sha256))
        ).decode(),
        "changed claims": f"{header}.{owner_claims}.{signature}",
        "empty parts": "..",
    }
    tokens |= {f"no {name}": home.sign_token(**{name: None}) for name in home.build_claims()}
    assert {name: home.list_statuses(token) for name, token in tokens.items()} == dict.fromkeys(tokens, {401})
    assert home.list_statuses(home.sign_token(member="cloud")) == {403}


def test_token_opens_only_the_marked_operations_of_its_household(home: Household, cluster: Cluster) -> None:
    assert Household(cluster, home.directory).list_statuses(home.gisela) == {403}
    assert cluster.list_statuses(home.gisela, "POST", "/v1/events") == {403}
    assert cluster.list_statuses(home.gisela, "GET", f"/v1/admin/households/{home.id}") == {401}
    paths = cluster.send_request("", "GET", "/openapi.json").json()["paths"]
    for scheme, token in [("member", home.gisela), ("bearer", cluster.read_token("service"))]:
        for path, item in paths.items():
            schemes = item.get("post", item.get("get")).get("security", [{"bearer": []}])
            statuses = cluster.list_statuses(token, "POST", path.format(household=home.id), json={"unknown": 1})
            assert (statuses == {403}) == ({scheme: []} not in schemes), (scheme, path, statuses)


def test_keys_rotate_at_a_url(home: Household, cluster: Cluster, jwks_server: tuple[str, dict[str, Any]]) -> None:
    url, document = jwks_server
    set_auth(cluster, url)
    new_token = home.sign_token(key=(key := ec.generate_private_key(ec.SECP256R1())), key_id="new")
    assert (home.list_statuses(home.gisela), home.list_statuses(new_token)) == ({200}, {401})
    document["keys"] = [build_jwk("ES256", key.public_key(), "new")]
    assert (home.list_statuses(new_token), home.list_statuses(home.gisela)) == ({200}, {401})
    document.clear()
    assert (home.list_statuses(new_token), home.list_statuses(home.sign_token(key_id="unknown"))) == ({200}, {503})
    assert home.list_statuses(home.gisela) <= {401, 503}
    assert "502" in set_auth(cluster, url, exit_code=1)["error"]


def test_a_key_without_an_id_rotates(
    home: Household, cluster: Cluster, jwks_server: tuple[str, dict[str, Any]]
) -> None:
    url, document = jwks_server
    document["keys"] = [jwt.get_algorithm_by_name("ES256").to_jwk(KEYS["ES256"].public_key(), as_dict=True)]
    set_auth(cluster, url)
    assert home.list_statuses(home.gisela) == {200}
    key = ec.generate_private_key(ec.SECP256R1())
    document["keys"].append(build_jwk("ES256", key.public_key(), "new"))
    assert home.list_statuses(home.sign_token(key=key, key_id="new")) == {200}


def test_setting_needs_a_public_key_and_stores_no_private_one(home: Household, cluster: Cluster) -> None:
    path = home.directory / "other.json"
    weak_key = rsa.generate_private_key(65537, 1024).public_key()
    unsupported_jwk = build_jwk("ES512", ec.generate_private_key(ec.SECP521R1()).public_key(), "c")
    keys = [build_jwk("HS256", b"s" * 32, "a"), build_jwk("RS256", weak_key, "b"), unsupported_jwk]
    path.write_text(json.dumps({"keys": keys}))
    assert "no public signature key" in set_auth(cluster, path, exit_code=1)["error"]
    assert "must use https" in set_auth(cluster, "ftp://127.0.0.1/keys", exit_code=1)["error"]
    path.write_text(json.dumps({"keys": [private_jwk := build_jwk("ES256", KEYS["ES256"], "ES256")]}))
    set_auth(cluster, path)
    assert (home.list_statuses(home.gisela), home.list_statuses(home.sign_token("RS256"))) == ({200}, {401})
    wal = b"".join(file.read_bytes() for file in cluster.directory.glob("nodes/*/data/wal/*.wal"))
    assert private_jwk["x"].encode() in wal and private_jwk["d"].encode() not in wal
    cluster.run_command("cluster", "set-auth", "--disable")
    assert home.list_statuses(home.gisela) == {401}


def test_stream_ends_with_its_token(home: Household, cluster: Cluster) -> None:
    for lifetime_s in [5, 900]:
        token, path = home.sign_token(exp=int(time.time()) + lifetime_s), f"{home.path}/changes/stream"
        streams = [cluster.send_request(token, "GET", path, node, stream=True) for node in range(3)]
        if lifetime_s == 900:
            set_auth(cluster, home.directory / "jwks.json", issuer="https://other.example.com")
        assert all("checkpoint" in stream.text for stream in streams)
        assert home.list_statuses(token) == {401}


def test_member_has_its_own_rights_writes_and_request_ids(home: Household, cluster: Cluster) -> None:
    tokens = [home.gisela, home.jonas, cluster.read_token("service")]
    for index, token in enumerate(tokens):
        home.call(token, "put", 403 if index else 200, key="rule/seat", value="aisle", overwrite=True)
        assert home.submit_action(token, "door", "unlock")["state"] == ("refused" if index else "committed")
        write = {"key": f"note/{index}", "value": "text", "request_id": "same"}
        assert home.call(token, "put", **write) == home.call(token, "put", **write)
        home.call(token, "put", key=f"note/{index}", value="own")
        home.call(token, "put", 409 if index else 200, key="note/0", value="other")
        assert home.submit_action(token, "same", payload=index)["state"] == "committed"
    devices = [home.call(token, "action/status", request_id="same")["device"] for token in tokens]
    assert len(set(devices)) == 3
    report = {"outcome": "failed"}
    home.call(home.jonas, "action/report", 403, request_id=f"{devices[0]}:same", report=report)
    home.call(home.gisela, "action/submit", 400, action={"request_id": "effect", "kind": "order", "executor": "device"})
    group = {"group_id": "pair", "actions": [{"request_id": name, "kind": "order"} for name in "ab"]}
    assert home.call(home.jonas, "action/submit-group", group=group)["state"] == "committed"
    assert home.submit_action(home.jonas, "c", depends_on=["a"])["state"] == "committed"


def test_invite_is_for_the_member_and_role_of_the_token(home: Household) -> None:
    home.call(home.jonas, "device/invite", 400, member="gisela", role="owner")
    home.call(home.sign_token(scopes=[]), "device/invite", 403)
    home.call(home.jonas, "put", key="note", value="from the web")
    home.join_device(home.jonas, "phone")
    devices = home.run_command("phone", "device", "list")["devices"]
    assert [(device["member"], device["role"]) for device in devices] == [("jonas", "member")]
    assert home.run_command("phone", "get", "note")["versions"][0]["value"] == "from the web"


def test_action_of_a_member_is_approved_and_contested(home: Household) -> None:
    home.join_device(home.gisela, "laptop")
    home.join_device(home.gisela, "phone")
    home.run_command("phone", "put", "rule/travel", "none")
    reads = [home.call(home.jonas, "get", key="rule/travel")["token"]]
    assert home.submit_action(home.jonas, "trip", "book", reads=reads, payload="Rome")["reason"] == "needs_approval"
    assert [approval["member"] for approval in home.call(home.gisela, "action/approvals")["approvals"]] == ["jonas"]
    assert home.run_command("laptop", "action", "approve", "trip")["state"] == "committed"
    home.run_command("phone", "sync")
    status = home.call(home.jonas, "action/status", request_id="trip")
    assert (status["state"], status["contested"]) == ("committed", True)


def test_private_scope_needs_the_member_and_cloud_and_the_claim(home: Household, cluster: Cluster) -> None:
    home.join_device(home.gisela, "laptop")
    audiences = {"shared": [], "diary": ["gisela"], "gifts": ["gisela", "cloud"]}
    for name, members in audiences.items():
        home.run_command("laptop", "scope", "create", name, *(f"--member={member}" for member in members))
        home.run_command("laptop", "sync")
        home.run_command("laptop", "put", "key", f"in {name}", "--scope", name)
    home.run_command("laptop", "sync")
    assert home.submit_action(home.gisela, "scarf", scope="gifts")["state"] == "committed"
    reads = [home.call(home.gisela, "get", key="secret-key", scope="gifts")["token"]]
    home.submit_action(home.gisela, "public", reads=reads)
    assert [action["member"] for action in home.call(home.gisela, "action/list")["actions"]] == ["gisela"] * 2
    for token, expected in [
        (home.gisela, ["gifts", "shared"]),
        (home.jonas, ["shared"]),
        (home.sign_token(scopes=["gifts", "diary"]), ["gifts"]),
        (home.sign_token(scopes=[]), []),
    ]:
        assert [scope["name"] for scope in home.call(token, "scope/list")["scopes"] if scope["readable"]] == expected
        for name in audiences:
            status = 200 if name in expected else 403
            for operation, body in [("get", {"key": "key"}), ("list", {"prefix": ""})]:
                assert (f"in {name}" in str(home.call(token, operation, status, scope=name, **body))) == (
                    name in expected
                )
            home.call(token, "changes", status, scope=name)
            home.call(token, "put", status, scope=name, key="other", value="text", overwrite=True)
            home.call(token, "action/explain", status, action={"request_id": "x", "kind": "order", "scope": name})
        assert ("scarf" in str(home.call(token, "action/list"))) == ("gifts" in expected)
        for operation in ["action/status", "action/audit"]:
            home.call(token, operation, 200 if "gifts" in expected else 404, request_id="scarf")
        assert ("secret-key" in str(home.call(token, "action/audit", request_id="public"))) == ("gifts" in expected)


def test_request_id_is_unique_across_scopes_without_cloud(home: Household) -> None:
    home.call(home.jonas, "scope/create", name="shared")
    for request_id, first, second in [("a", None, "shared"), ("b", "shared", None)]:
        assert home.submit_action(home.jonas, request_id, scope=first)["state"] == "committed"
        action = {"request_id": request_id, "kind": "order", "scope": second}
        home.call(home.jonas, "action/submit", 400, action=action)
        home.call(home.jonas, "action/submit-group", 400, group={"group_id": "group", "actions": [action]})


def test_member_erases_only_what_it_may_write(home: Household) -> None:
    home.call(home.gisela, "put", key="rule/seat", value="aisle")
    home.call(home.gisela, "scope/create", name="gifts", members=["gisela", "cloud"])
    for prefix in ["rule/", "r"]:
        home.call(home.jonas, "erase", 403, prefix=prefix)
    for token in [home.jonas, home.sign_token(scopes=[])]:
        home.call(token, "erase", 403, prefix="idea/", scope="gifts")
        home.call(token, "scope/delete", 403, name="gifts")
    home.call(home.jonas, "erase", 400, prefix="\x01")
    assert "aisle" in str(home.call(home.jonas, "get", key="rule/seat"))
    home.call(home.gisela, "put", key="idea", value="scarf", scope="gifts")
    home.call(home.sign_token(scopes=[]), "erase", prefix="")
    assert "scarf" in str(home.call(home.gisela, "get", key="idea", scope="gifts"))
    home.call(home.gisela, "scope/delete", name="gifts")
    assert home.call(home.jonas, "get", key="rule/seat")["versions"] == []
    assert home.call(home.gisela, "scope/list")["scopes"] == []


def test_removed_member_is_refused_until_the_operator_invites_the_name_again(home: Household, cluster: Cluster) -> None:
    home.join_device(home.gisela, "laptop")
    home.join_device(home.jonas, "phone")
    home.run_command("laptop", "device", "remove", home.run_command("phone", "status")["device"])
    held = home.submit_action(home.jonas, "trip", "book")
    home.run_command("laptop", "device", "remove", held["device"], exit_code=1)
    invite = home.call(home.jonas, "device/invite")["invite"]
    reader = home.sign_token(member="kim", role="member")
    stream = cluster.send_request(reader, "GET", f"{home.path}/changes/stream", stream=True)
    arguments = ["household", "invite", "--household", home.id, "--role", "member", "--member"]
    cluster.run_command(*arguments, "lee")
    early_token = home.sign_token(member="jonas", role="member", iat=time.time() + 59)
    assert home.list_statuses(early_token) == {200}
    for member in ["jonas", "kim", "lee"]:
        home.run_command("laptop", "member", "remove", member)
        assert home.list_statuses(token := home.sign_token(member=member)) == {403}
        home.call(token, "device/invite", 403)
    home.call(home.gisela, "put", key="later", value="text")
    assert "was removed" in stream.text and "later" not in stream.text
    assert home.call(home.gisela, "action/status", request_id="trip")["state"] == "refused"
    home.run_command("tablet", "join", "--name", "tablet", invite, exit_code=1)

    cluster.run_command(*arguments, "jonas")
    assert home.list_statuses(home.sign_token(member="jonas", iat=int(time.time()) - 3600)) == {403}
    assert home.list_statuses(home.jonas) == {403}, "a token without `iat` may be the removed member's"
    assert home.list_statuses(early_token) == {403}, "the issuer's clock may be 60 s ahead"
    new_token = home.sign_token(member="jonas", role="member", iat=time.time() + 60)
    assert home.list_statuses(new_token) == {200}
    status = home.submit_action(new_token, "trip")
    assert status["state"] == "committed" and status["device"] != held["device"]


def test_provisioning_token_creates_only_households_and_first_invites(home: Household, cluster: Cluster) -> None:
    cluster.run_command("cluster", "rotate-token", "provisioning")
    token, invite = cluster.read_token("provisioning"), {"member": "gisela", "role": "owner"}
    household = cluster.send_request(token, "POST", "/v1/admin/households", json={"name": "new"}).json()["household"]
    path, headers = f"/v1/admin/households/{household}/invites", {"Idempotency-Key": "sign-up 17"}
    assert cluster.list_statuses(token, "POST", path, json={**invite, "member": "cloud"}) == {400}
    invites = {cluster.send_request(token, "POST", path, node, json=invite, headers=headers).text for node in range(3)}
    assert len(invites) == 1 and cluster.list_statuses(token, "POST", path, json=invite) == {403}
    for change in [{"member": "jonas"}, {"role": "member"}]:
        assert cluster.list_statuses(token, "POST", path, json=invite | change, headers=headers) == {400}
    home.run_command("laptop", "join", "--name", "laptop", json.loads(invites.pop())["invite"])
    home.call(home.gisela, "put", key="note", value="text")
    assert cluster.list_statuses(token, "POST", f"/v1/admin/households/{home.id}/invites", json=invite) == {403}

    assert home.list_statuses(token) == {401}
    for route, item in cluster.send_request("", "GET", "/v1/admin/openapi.json").json()["paths"].items():
        for method in (method for method, operation in item.items() if "security" not in operation):
            target = "/".join(household if "{" in segment else segment for segment in route.split("/"))
            assert cluster.list_statuses(token, method, target) == {403}, (method, route)
    cluster.run_command("cluster", "rotate-token", "provisioning")
    assert cluster.list_statuses(token, "POST", "/v1/admin/household-ids") == {200}
    cluster.run_command("cluster", "rotate-token", "provisioning", "--finish")
    assert cluster.list_statuses(token, "POST", "/v1/admin/household-ids") == {401}


def test_restore_keeps_the_settings_and_the_writes_that_only_a_device_had(cluster: Cluster, tmp_path: Path) -> None:
    directory, location, jwks = tmp_path / "cluster", tmp_path / "backup", tmp_path / "jwks.json"
    location.mkdir()
    jwks.write_text(json.dumps(build_jwks()))
    write = {"key": "rule/seat", "value": "aisle", "request_id": "seat"}
    with run_cluster(directory) as original:
        original.run_command("cluster", "backup", "--location", location)
        set_auth(original, jwks)
        original.run_command("cluster", "rotate-token", "provisioning")
        home = Household(original, tmp_path)
        home.join_device(home.gisela, "laptop")
        original.run_command("cluster", "stop-archive")
        written = home.call(home.gisela, "put", **write)
        home.submit_action(home.jonas, "order")
        home.run_command("laptop", "sync")
    for node in original.nodes:
        shutil.rmtree(node["data_dir"])
    with run_cluster(directory) as home.cluster:
        arguments = ["--location", location, "--new-lineage", "--archive", tmp_path / "archive"]
        (tmp_path / "archive").mkdir()
        home.cluster.run_command("cluster", "restore", *arguments)
        wait_until(lambda: home.list_statuses(home.gisela) == {401})
        set_auth(home.cluster, jwks)
        home.call(home.gisela, "put", 503, **write)
        home.run_command("laptop", "sync")
        wait_until(lambda: home.list_statuses(home.gisela) == {200})
        assert home.call(home.gisela, "put", **write) == written
        assert [live["value"] for live in home.call(home.jonas, "get", key="rule/seat")["versions"]] == ["aisle"]
        assert home.call(home.jonas, "action/status", request_id="order")["state"] == "committed"
        assert home.cluster.list_statuses(original.read_token("provisioning"), "POST", "/v1/admin/household-ids") == {
            200
        }


def kill_process(pid: int) -> None:
    """Returns once the process has exited, and so has released its ports."""
    with open(os.pidfd_open(pid)) as process:
        os.kill(pid, signal.SIGKILL)
        select.select([process], [], [])


def count_running_nodes(stalled: Cluster) -> int:
    return sum(node["up"] for node in stalled.run_command("cluster", "status", exit_code=1).get("nodes", []))


def lose_quorum(stalled: Cluster, directory: Path, processes: ExitStack) -> None:
    """Restarts every node, all but the last with an empty disk. The last one must have been killed."""
    for node in stalled.nodes[:-1]:
        kill_process(node["pid"])
        Path(node["data_dir"]).rename(directory / f"lost-{node['id']}")
    for node in stalled.nodes:
        processes.callback(processes.enter_context(subprocess.Popen(node["command"])).kill)
    wait_until(lambda: count_running_nodes(stalled) == len(stalled.nodes))


def send_auth_setting(cluster: Cluster, jwks: Path, issuer: str) -> bool:
    """Uses the admin API, which leaves the cluster directory unchanged."""
    path, token = "/v1/admin/cluster", cluster.read_token("admin")
    setting = {"auth": {"issuer": issuer, "audience": AUDIENCE, "jwks": {"document": jwks.read_text()}}}
    version = cluster.send_request(token, "GET", f"{path}/configuration").json().get("map_version")
    headers = {"Homestate-Command": f"{version}/1"}
    return cluster.send_request(token, "PUT", f"{path}/auth", json=setting, headers=headers).ok


def test_shard_restore_after_a_cluster_restore_keeps_a_setting_of_the_admin_api(tmp_path: Path) -> None:
    location, jwks, issuer = tmp_path / "backup", tmp_path / "jwks.json", "https://other.example.com"
    location.mkdir()
    jwks.write_text(json.dumps(build_jwks()))
    with run_cluster(tmp_path / "cluster") as stalled, ExitStack() as processes:
        # The restored cluster's map must not reach the version of the last of these.
        for index in range(30):
            set_auth(stalled, jwks, issuer=f"https://{index}.example.com")
        set_auth(stalled, jwks)
        home = Household(stalled, tmp_path)
        stalled.run_command("cluster", "backup", "--location", location)
        for node in stalled.nodes:
            kill_process(node["pid"])
        for node in stalled.nodes:
            shutil.rmtree(node["data_dir"])
            process = processes.enter_context(subprocess.Popen(node["command"]))
            processes.callback(process.kill)
            node["pid"] = process.pid
        wait_until(lambda: count_running_nodes(stalled) == len(stalled.nodes))
        stalled.run_command("cluster", "restore", "--location", location)
        wait_until(lambda: home.list_statuses(home.gisela) == {200})
        wait_until(lambda: send_auth_setting(stalled, jwks, issuer))
        wait_until(lambda: home.list_statuses(home.gisela) == {401})
        kill_process(stalled.nodes[-1]["pid"])
        lose_quorum(stalled, tmp_path, processes)
        stalled.run_command("cluster", "restore", "--stalled-shards", "--reset-credentials")

        assert home.list_statuses(home.gisela) == {401}
        assert home.list_statuses(home.sign_token(iss=issuer)) == {200}


@pytest.mark.parametrize("has_survivor_missed_it", [False, True])
def test_shard_restore_does_not_revert_a_setting_of_the_admin_api(tmp_path: Path, has_survivor_missed_it: bool) -> None:
    location, jwks, issuer = tmp_path / "backup", tmp_path / "jwks.json", "https://other.example.com"
    location.mkdir()
    jwks.write_text(json.dumps(build_jwks()))
    with run_cluster(tmp_path / "cluster") as stalled, ExitStack() as processes:
        stalled.run_command("cluster", "backup", "--location", location)
        set_auth(stalled, jwks)
        home = Household(stalled, tmp_path)
        wait_until(lambda: stalled.run_command("cluster", "status")["healthy"])
        if has_survivor_missed_it:
            kill_process(stalled.nodes[-1]["pid"])
        wait_until(lambda: send_auth_setting(stalled, jwks, issuer))
        if has_survivor_missed_it:
            stalled.run_command("cluster", "backup", "--location", location)
        else:
            wait_until(lambda: home.list_statuses(home.gisela) == {401})
            wait_until(lambda: stalled.run_command("cluster", "status")["healthy"])
            kill_process(stalled.nodes[-1]["pid"])
        lose_quorum(stalled, tmp_path, processes)
        stalled.run_command("cluster", "restore", "--stalled-shards", "--reset-credentials")

        assert home.list_statuses(home.sign_token(iss=issuer)) == {200}
        assert home.list_statuses(home.gisela) == {401}


@pytest.mark.parametrize("has_archive", [False, True])
@pytest.mark.parametrize("change", ["auth", "provisioning"])
def test_shard_restore_revives_no_credential_that_the_survivor_has(
    cluster: Cluster, tmp_path: Path, has_archive: bool, change: str
) -> None:
    location, jwks = tmp_path / "backup", tmp_path / "jwks.json"
    location.mkdir()
    jwks.write_text(json.dumps(build_jwks()))
    with run_cluster(tmp_path / "cluster") as stalled, ExitStack() as processes:
        if has_archive:
            stalled.run_command("cluster", "backup", "--location", location)
        set_auth(stalled, jwks)
        stalled.run_command("cluster", "rotate-token", "provisioning")
        home, old_token = Household(stalled, tmp_path), stalled.read_token("provisioning")
        wait_until(lambda: stalled.run_command("cluster", "status")["healthy"])
        kill_process(stalled.nodes[-1]["pid"])
        if change == "auth":
            set_auth(stalled, jwks, issuer=(issuer := "https://other.example.com"))
        else:
            issuer = ISSUER
            stalled.run_command("cluster", "rotate-token", "provisioning")
            stalled.run_command("cluster", "rotate-token", "provisioning", "--finish")
        lose_quorum(stalled, tmp_path, processes)
        arguments = ["cluster", "restore", "--stalled-shards", *([] if has_archive else ["--no-archive"])]
        if change == "provisioning":
            assert "--reset-credentials" in stalled.run_command(*arguments, exit_code=1)["error"]
            arguments.append("--reset-credentials")
        stalled.run_command(*arguments)
        if not has_archive:
            assert home.list_statuses(home.gisela) == home.list_statuses(home.sign_token(iss=issuer)) == {401}
            set_auth(stalled, jwks, issuer=issuer)

        path = "/v1/admin/household-ids"
        assert stalled.list_statuses(stalled.read_token("provisioning"), "POST", path) == {200}
        assert home.list_statuses(home.sign_token(iss=issuer)) == {200}
        is_auth = change == "auth"
        assert (home.list_statuses(home.gisela) if is_auth else stalled.list_statuses(old_token, "POST", path)) == {401}


def test_cursor_of_approvals_names_no_action_of_an_excluded_scope(home: Household) -> None:
    home.join_device(home.gisela, "laptop")
    home.call(home.gisela, "scope/create", name="health")
    for index in range(6):
        home.submit_action(home.jonas, f"refill-{index}", "book", scope="health", payload="x" * 1_000_000)
    home.submit_action(home.jonas, "trip", "book")
    assert home.call(home.gisela, "action/approvals")["next_page"]
    page = home.call(home.sign_token(scopes=[]), "action/approvals")
    assert ([approval["request_id"] for approval in page["approvals"]], page.get("next_page")) == (["trip"], None)
