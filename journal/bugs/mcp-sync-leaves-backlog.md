# MCP's `sync` could leave a backlog that the command's would run

**Found by** a model that read the code.

**Symptom.** None was seen. Through a daemon, effects that start between the opening of the stream and the sync end its wait for the rest.

**Cause.** Only the `sync` command repeated the sync while the number of held actions fell.

**Fix.** Both use `Target::sync_backlog`.

**Test.** `an_mcp_sync_runs_a_backlog_that_exceeds_the_capacity`. It also passed before the fix, because the race is narrow.

**Cost.** None.
