"""Signs the JWTs of members."""

import json
import time
from pathlib import Path

import jwt
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from jwt.algorithms import OKPAlgorithm

ISSUER, AUDIENCE, KEY_ID = "https://login.example.com", "homestate", "audit"
# Generated before the recorder forks, so every process has it.
SIGNING_KEY = Ed25519PrivateKey.generate()


def write_jwks(path: Path) -> None:
    key = OKPAlgorithm.to_jwk(SIGNING_KEY.public_key(), as_dict=True)
    path.write_text(json.dumps({"keys": [{**key, "kid": KEY_ID, "alg": "EdDSA"}]}))


def sign_token(household_id: str, member: str, lifetime_s: int = 86400, key: Ed25519PrivateKey = SIGNING_KEY) -> str:
    claims = {"iss": ISSUER, "aud": AUDIENCE, "exp": int(time.time()) + lifetime_s}
    claims |= {"household": household_id, "member": member, "role": "member"}
    return jwt.encode(claims, key, "EdDSA", headers={"kid": KEY_ID})
