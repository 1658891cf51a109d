# A DNS outage with pending webhooks failed every service write

- **Found by:** a model reviewer of libraries.
- **Symptom:** 37 of 38 writes of a household without webhooks got 503.
- **Cause:** Each connection ran `getaddrinfo` in the blocking pool, which the archive shares. No timeout ends a lookup.
- **Fix:** Concurrent connections to a name share one lookup.
- **Siblings:** The JWKS client uses the same connector. Forwarding now has one connection attempt for each node at a time.
- **Test:** `connections_share_a_running_lookup_and_no_finished_one`.
