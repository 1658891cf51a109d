# A model's second held action was stale because of its first

**Found by** a model tester of clients.

**Symptom.** Offline, a model remembered a key and submitted two actions that wrote it. With no `recall`, the second was `stale_read`.

**Cause.** An action [declares the model's last sight](mcp-action-overwrites-unseen-write.md) of each key that it writes.

**Fix.** It omits a sight that an unfinished action of the session would make stale. That sight still selects what the write supersedes,
through `session_reads` of `action/submit`, so an unseen write stays as a conflict.

**Test.** `a_held_action_is_not_stale_because_an_earlier_one_writes_a_remembered_key` failed without the fix.

**Cost.** One optional field between MCP and the daemon.
