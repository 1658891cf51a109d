# A denied retry told a TypeScript caller that nothing had changed

**Found by:** a model tester of the clients, as a lead.

**Symptom:** A write got 503, and its retry 401, as when a token expires. The caller saw only `unauthenticated`, although the write may exist.

**Cause:** The transport threw the last attempt's error.

**Fix:** After an attempt that may have run, a write's 401 or 403 is `unavailable`, with that error as its `cause`.

**Siblings:** The daemon's and the cloud's client share the transport. Reads, and a retry after a refused connection, keep their codes.

**Test:** `a write that may have run stays unavailable if its retry is not authenticated`.
