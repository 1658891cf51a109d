# Changed tests of sign-in

| Test in `tests/http/test_sign_in.py` | Change | Why |
|---|---|---|
| The removal of a member | The new member's token has an `iat` 60 s ahead, not the current time. A token from before the removal whose `iat` is 59 s ahead must get 403 | The old token could not be told from the removed member's |
| `test_keys_rotate_at_a_url` | The 503 during an outage is asserted for a key id that the JWKS never had. The withdrawn key gets 401 or 503 | A node now refuses a withdrawn key for 10 s without a fetch |
