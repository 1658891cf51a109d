# Waiting submitters lock out a handler that uses `http_address`

The remainder of [submitters-lock-out-handlers](../bugs/submitters-lock-out-handlers.md). The fix covers `homestate` commands and
clients that select `handler_address`. Any other handler's new connection waits in the kernel's queue behind the submitters that
wait for it, until they or the effect time out.

**Not tried.** A 503 for the waiting requests above a limit. It fails submitters that do not retry, which now queue and succeed.
