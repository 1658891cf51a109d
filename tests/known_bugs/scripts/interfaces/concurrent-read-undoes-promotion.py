# Known issue, rank 2: A promoted member's first read with an owner's JWT, concurrent with the first write, leaves the
# role `member` recorded. The gate then refuses the owner's scheduled action with `policy`.
# Not strict: the two requests must overlap.
"""Each member submits a schedule that only an owner may, beside a read. The control awaits the read first."""

import base64
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, Cluster, Violation, require, run_script, wait_until

MEMBER_COUNT = 20
DELAY_S = 5


def encode_base64url(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def run_openssl(*arguments):
    return subprocess.run(["openssl", *map(str, arguments)], check=True, capture_output=True).stdout


class Issuer:
    def __init__(self, root, cluster):
        self.key_path, self.message_path, jwks_path = root / "issuer.pem", root / "message", root / "jwks.json"
        run_openssl("genpkey", "-algorithm", "ed25519", "-out", self.key_path)
        public_key = run_openssl("pkey", "-in", self.key_path, "-pubout", "-outform", "DER")[-32:]
        key = {"kty": "OKP", "crv": "Ed25519", "kid": "1", "x": encode_base64url(public_key)}
        jwks_path.write_text(json.dumps({"keys": [key]}))
        cluster.run("cluster", "set-auth", "--issuer", "example", "--audience", "homestate", "--jwks", jwks_path)

    def sign_token(self, issued_at_s, **claims):
        claims |= {"iss": "example", "aud": "homestate", "iat": issued_at_s, "exp": issued_at_s + 3600}
        parts = ({"alg": "EdDSA", "kid": "1"}, claims)
        message = ".".join(encode_base64url(json.dumps(part).encode()) for part in parts)
        self.message_path.write_text(message)
        signature = run_openssl("pkeyutl", "-sign", "-rawin", "-inkey", self.key_path, "-in", self.message_path)
        return f"{message}.{encode_base64url(signature)}"


def schedule_beside_read(root):
    cluster = Cluster(root)
    household, issuer = cluster.create_household(), Issuer(root, cluster)
    laptop = cluster.join_device(household, "laptop")
    laptop.run("policy", "set", "-", stdin=json.dumps({"kinds": {"pay_rent": {"roles": ["owner"]}}}))

    def call_service(token, operation, **parameters):
        status, body = cluster.try_call_service(household, operation, token=token, **parameters)
        require(status == 200, f"{operation}: status {status}: {body}")
        return body

    now_s = int(time.time())
    for index in range(MEMBER_COUNT):
        claims = {"household": household, "member": f"member-{index}"}
        call_service(issuer.sign_token(now_s - 600, role="member", **claims), "get", key="rule/rent")
        token = issuer.sign_token(now_s, role="owner", **claims)
        not_before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + DELAY_S))
        action = {"request_id": f"rent-{index}", "kind": "pay_rent", "not_before": not_before}
        with ThreadPoolExecutor() as pool:
            read = pool.submit(call_service, token, "get", key="rule/rent")
            if IS_CONTROL:
                read.result()
            status = call_service(token, "action/submit", action=action)
            read.result()
        require(status["reason"] == "scheduled", f"action/submit: {status}")

    def list_decisions():
        laptop.run("sync")
        statuses = [laptop.run("action", "status", f"rent-{index}") for index in range(MEMBER_COUNT)]
        return all(status["state"] != "held" for status in statuses) and statuses

    time.sleep(DELAY_S)
    refused = [status for status in wait_until(list_decisions, 30, "the decisions") if status["state"] != "committed"]
    if refused:
        reason, detail = refused[0]["reason"], refused[0]["detail"]
        raise Violation(f"expected {MEMBER_COUNT} commits, got {len(refused)} refusals: {reason}: {detail}")


run_script(schedule_beside_read)
