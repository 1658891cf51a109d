# Waiting submitters lock out a handler that uses `http_address`

The remainder of [submitters-lock-out-handlers](../bugs/submitters-lock-out-handlers.md). The fix covers `homestate` commands and
clients that select `handler_address`. Any other handler's new connection waits in the kernel's queue behind the submitters that
wait for it, until they or the effect time out.

**Not tried.** A 503 for the waiting requests above a limit. It fails submitters that do not retry, which now queue and succeed.
A redirect to `handler_address`, or an early answer, fails such submitters too. The kernel's queue is in order of arrival, so the daemon
reaches the handler's connection only by closing a submitter's or by having more descriptors. A second process that holds the waiting
connections would have them.
