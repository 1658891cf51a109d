# A client's timeout cancelled the JWKS refresh

**Found by:** a model that tried other projects' bug reports.

**Symptom:** With a JWKS slower than the client, a withdrawn key stayed valid for up to an hour.

**Cause:** The fetch ran inside the request's future, and counted as failed from its start.

**Fix:** A task of its own fetches, and records the result. A key id that an earlier copy had is refused for 10 s after
each fetch without another one; otherwise such a client would never get its 401.

**Siblings:** As `withdrawn-jwks-key-accepted.md`.

**Test:** `a_cancelled_request_does_not_cancel_the_refresh`.
