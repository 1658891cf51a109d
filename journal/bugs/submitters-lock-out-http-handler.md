# Waiting submitters locked out a handler that used `http_address`

**Found by** the model developer of [the earlier fix](submitters-lock-out-handlers.md), as its remainder.

**Symptom.** Submitters occupied every connection that the descriptor limit allowed. The handler's `effect/finish` got no answer, and
its effect could end as `unknown`.

**Cause.** The handler's connection waited in the kernel's queue, behind further submitters. That queue is in order of arrival, so with
finitely many descriptors the daemon reaches the handler only by answering those ahead of it.

**Fix.** When every connection has been occupied for 8 s and none has ended, four more connections serve one request each. A submission,
a sync or a stream gets 503 there and has not run, as at the memory limit. This ends once a connection has been free for 8 s.

**Rejected.** An early answer to an accepted submitter, which would lack the outcome. Holding sockets in another process, which only
raises the limit.

**Test.** `a_handler_is_served_behind_submitters_that_occupy_every_connection` failed without the further connections.

**Cost.** A submitter beyond the limit must retry, also if the handlers are only slow. The first handler waits up to 8 s.
