# A concurrent MCP `recall` renewed the reads of a call that the model wrote without it

**Found by:** a model tester of the clients.

**Symptom:** With parallel tool calls, 37 of 40 actions committed on a rule that the model had not seen, and as many
`remember` calls overwrote an unseen write.

**Cause:** Each request was a task of its own, and used the session's reads as of its execution.

**Fix:** Calls are queued as their lines arrive. A read runs after every other call in the queue, and is repeated if one
arrives before it records its page. Cost: such a read waits for calls that were sent after it. The server cannot tell a
call that arrives after the read's answer from one that was planned with that answer.

**Test:** `a_call_uses_no_recall_that_was_unanswered_when_it_arrived` in `crates/homestate-cli/tests/end_to_end/mcp/raw.rs`.
