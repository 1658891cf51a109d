# A cancelled MCP `recall` renewed the read

**Found by** a model tester of clients.

**Symptom.** The client cancelled a running recall and got no answer. The next action committed on the rule that it had read.

**Cause.** The cancellation was checked only before the call started.

**Fix.** A page is fetched, the cancellation is checked again, and only then is the read recorded.

**Test.** `recall_that_is_cancelled_while_it_runs_renews_nothing` failed before the fix.

**Cost.** None. `mcp-undelivered-recall-renews-read.md` has the remaining window.
