# The MCP server explained runnable actions as held with `no_handler`

**Found by:** a model tester of the clients.

**Symptom:** The explanation also told the model not to submit the action.

**Cause:** Only `submit_action` registered the handler, and an explanation got the `next_step` of a submission.

**Fix:** `explain_action` registers the handler with no capacity, and the `next_step` of a new hold is to submit.

**Test:** `an_mcp_explanation_counts_the_handler_and_runs_nothing` in
`crates/homestate-cli/tests/end_to_end/effect_stream/capacity.rs`.
