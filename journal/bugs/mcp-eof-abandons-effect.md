# The MCP server abandoned a started action after its input closed

**Found by** a model tester of clients.

**Symptom.** The outcome was `unknown`, and stayed charged.

**Cause.** The SDK waits only 5 s for running calls.

**Fix.** The server takes the session's lock before it exits.

**Test.** `a_started_action_is_finished_after_the_input_closes` failed before the fix.
