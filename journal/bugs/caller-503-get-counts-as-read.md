# A `get` that was answered with 503 counted as its caller's read

**Found by** a model tester of clients.

**Symptom.** The daemon's memory budget refused a large response. The caller's next put overwrote the value that it never got.

**Cause.** The backend recorded the read before the budget's middleware replaced the response.

**Fix.** The reads travel with the response, and are recorded when the connection takes its last byte.

**Test.** `a_read_that_the_memory_budget_refuses_is_no_read` failed before the fix.

**Cost.** None. HTTP does not confirm that a client used a response that was sent whole, so a client that discards one must
pass `replaces`.
