# An MCP retry after an error had other reads

**Found by** a model tester of the clients.

**Symptom.** The daemon died during `submit_action`. The model recalled a key and repeated the call, which failed for other content.

**Cause.** The session kept an action's reads only after a successful call.

**Fix.** It also keeps them after an error that may have followed the save. A retry uses them if the store has the action.

**Test.** `a_retry_after_an_error_has_the_reads_of_the_saved_action` failed before the fix.

**Cost.** Two reads for such a retry.
