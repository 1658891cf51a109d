# An MCP model overwrote a person's held write by depending on its action

**Found by:** a model tester of the clients.

**Symptom:** Both actions committed, and only the model's value remained.

**Cause:** A commit supersedes its dependencies' writes, and the model could name any caller's action.

**Fix:** See [mcp-dependency-skips-unread-rule](mcp-dependency-skips-unread-rule.md).

**Test:** `a_dependency_must_be_an_action_of_the_session`.
