# An action without a caller overwrote the write of another caller's held action

**Found by** a model tester of the fixes. The fix of `held-actions-of-one-caller-conflict.md` caused it.

**Symptom.** A named caller of the daemon and then a command each submitted an action offline that wrote one key. Both committed,
and the key had only the command's value, which had never seen the other.

**Cause.** Without a `Caller`, every earlier action of the store counted as the submitter's own.

**Fix.** An action supersedes another only if they provably have one caller. A library handle's held action gets a marker document,
by which later handles inherit it. Commands, MCP and daemon clients without `Homestate-Caller` have no identity, and no predecessors.

**Rejected.** Counting all clients without a name as one caller: two programs or two MCP sessions would still overwrite each other.

**Test.** `held_action_of_the_handle_keeps_the_write_of_a_caller` and
`a_held_action_without_a_caller_keeps_the_writes_of_earlier_held_actions` failed before the fix.

**Cost.** One local document, `from-handle/`, for each unfinished action of a handle that has writes. Two held actions of commands
that write one key conflict, as in fd4c218. For MCP see `mcp-held-actions-conflict.md`.
