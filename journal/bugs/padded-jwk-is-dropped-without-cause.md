# A JWK with base64 padding was dropped

**Found by:** a model that tried other projects' bug reports.

**Symptom:** `set-auth` said that the JWKS had no key.

**Cause:** The parser takes only base64url without padding.

**Fix:** Padding and the plain alphabet are converted first.

**Siblings:** `n`, `e`, `x` and `y`, in a file and at a URL.

**Test:** `a_key_in_plain_base64_is_stored_in_base64url`.
