# An MCP `recall` renewed the read although the client did not have its result

**Found by** a model tester of clients, as two leads.

**Symptom.** A cancellation crossed the response, or an action arrived while the response was still being written. The action
committed on a rule that the model had not seen.

**Cause.** A page was recorded before its response was written.

**Fix.** The next call records it, if the response was written before that call arrived and was not cancelled. A cancelled page
counts as an unfinished read, because a client may use the result anyway.

**Tests.** `recall_that_is_cancelled_after_its_response_was_written_renews_nothing` and
`a_call_uses_no_recall_whose_response_is_partly_written` failed before the fix.

**Cost.** None. A call that arrives after the whole response is in the pipe counts it, even if the client has not read it yet
or cancels it afterwards: the protocol has no acknowledgement.
