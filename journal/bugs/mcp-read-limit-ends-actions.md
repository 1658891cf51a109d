# After 10,001 recalls, an MCP session's actions were errors

**Found by** a model tester of clients.

**Symptom.** `submit_action` failed with "reads has 10001 entries", even after a recall of a covering prefix.

**Cause.** No read was ever dropped.

**Fix.** That of `mcp-stale-item-token.md`. Above 10,000 distinct reads, the model still has to recall a covering prefix.

**Test.** The test of that bug covers the replacement, and the tester's script passes.
