# Two held actions of one MCP session conflicted

**Found by** a model tester of the fixes. The fix of `action-overwrites-other-callers-action.md` caused it.

**Symptom.** An offline session submitted two actions that wrote one key, which then had both values.

**Cause.** The MCP server had no identity in the store, and so no predecessors.

**Fix.** `action/submit` takes a `session` name, which only links the actions. The MCP server draws one at its start.

**Rejected.** `Homestate-Caller`, under which a write of a key that the model has not recalled would no longer replace its value.

**Test.** `a_held_action_supersedes_only_the_held_writes_of_its_own_session` failed before the fix.

**Cost.** One more field, and the stored authorship of such an action's writes.
