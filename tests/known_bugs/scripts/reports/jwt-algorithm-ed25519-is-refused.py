# Known issue, rank 3: A JWT with the algorithm name `Ed25519` is refused.
"""The JWK and the token name the algorithm `Ed25519` (RFC 9864). The control names `EdDSA`."""

from common import IS_CONTROL, JwksServer, SigningKey, run_scenario

ALGORITHM = "EdDSA" if IS_CONTROL else "Ed25519"


def check_algorithm_name(cluster):
    cluster.start_nodes()
    cluster.create_household()
    cluster.join_device("laptop")
    key = SigningKey("2027")
    jwks = JwksServer([key.build_jwk(alg=ALGORITHM, use="sig")])
    error = cluster.set_auth(jwks.url, exit_codes=(0, 1)).get("error")
    if error:
        return False, "that set-auth accepts an Ed25519 key", error
    status, body = cluster.try_with_token(key.sign_token(cluster.build_claims(), alg=ALGORITHM), "get", key="note")
    return status == 200, "status 200", f"status {status} {body.get('error', '')}"


run_scenario(check_algorithm_name)
