# Concurrent requests passed with a withdrawn signing key

**Found by:** a model reviewer of sign-in.

**Symptom:** After 65 idle seconds, seven of eight concurrent requests with a withdrawn key were accepted.

**Cause:** A request used a copy of up to an hour while another request fetched.

**Fix:** An old copy counts only within 15 s of a failed fetch. Otherwise every request waits for the fetch. During an
outage the next attempt starts after 10 s in the background, so busy nodes do not wait.

**Siblings:** Streams verify their token through the same cache. A failure long ago counts for nothing.

**Test:** `concurrent_requests_wait_for_the_refresh_also_long_after_an_outage`.

**Cost:** Once a minute, the requests of a node wait for one fetch. Before, only one did.
