# A parallel MCP action committed without the reads of a deleted scope

**Found by:** a model tester of the fix of `deleted-scope-blocks-mcp-session.md`, which caused it.

**Symptom:** Of two calls in one turn, the first got the error, and the second committed.

**Cause:** The reads ended when the error was built.

**Fix:** They end once that response was written before a call arrived, which is the rule for pages.

**Siblings:** A cancelled call, and `explain_action` in the same turn.

**Test:** `parallel_actions_are_all_stopped_by_the_deletion_of_a_recalled_scope`.
