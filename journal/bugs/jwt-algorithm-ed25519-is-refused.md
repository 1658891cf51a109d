# A JWT with the algorithm name `Ed25519` was refused

**Found by** a model tester of sign-in.

**Symptom.** `set-auth` ignored such a key, and a node refused such a token.

**Cause.** RFC 9864 adds the name, and `jsonwebtoken` 12 knows only `EdDSA`.

**Fix.** A key's `alg` is renamed. A token's signature is verified over its original bytes. The library validates claims only in a token that it can
verify, so the verified payload is then signed again with HS256 in memory. That keeps one validation of claims.

**Test.** `either_name_of_ed25519_is_accepted_with_a_valid_signature_and_claims`.
