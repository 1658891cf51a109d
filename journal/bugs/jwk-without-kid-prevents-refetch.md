# A cached key without `kid` prevented the fetch for an unknown `kid`

**Found by:** a model that tried other projects' bug reports.

**Symptom:** After an issuer's first rotation, new tokens got 401 for up to 60 s.

**Cause:** A key without an id matched every header.

**Fix:** If no matching key verifies the signature, and none is named by the token, the node fetches as for an unknown
id.

**Siblings:** A token without `kid` takes the same path.

**Test:** `test_a_key_without_an_id_rotates`.
