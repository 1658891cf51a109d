# After a recalled scope was deleted, an MCP session could submit no action

**Found by:** a model tester of the clients.

**Symptom:** Every action was refused with `policy`, also after the scope was created again.

**Cause:** No recall can cover a read of a deleted scope, and the session dropped none.

**Fix:** Before a write or an action the session drops the reads and names of deleted scopes. The next new action fails
once and names them, because the model may have planned on them.

**Siblings:** Groups and `explain_action` share `prepare_action`. A retry keeps its reads.

**Test:** `the_deletion_of_a_recalled_scope_stops_one_action`.

**Cost:** One local read for each named scope that the session has used, at each write and action.
