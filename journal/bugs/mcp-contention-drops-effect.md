# An MCP call that releases the store drops its committed action's effect

**Found by:** a model tester of the fixes to held actions

**Symptom:** At round trips of 300 to 400 ms, a concurrent command made `submit_action` answer `held`. The gate had
committed the action, whose effect ended `not_run`.

**Cause:** [The release of the store](mcp-held-action-locks-store.md) took `Connecting` to mean that nothing had left,
but requests leave with the `Hello`.

**Fix:** The sync state has its address from the start of a session, and a call with a session keeps the store. A
handshake gets 1.25 s, not 0.5.

**Siblings:** A handshake that ends in the moment between the check and the call's end can still send its requests. The
effect is then `not_run`, as after a killed process.

**Test:** `a_session_has_its_address_before_its_welcome` shows the signal. The whole case depends on timing, so only the
tester's script shows it.
