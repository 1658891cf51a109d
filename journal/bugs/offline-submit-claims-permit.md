# `action submit --offline --exec` claimed a permit through a connected daemon

**Found by:** a model tester of the clients.

**Symptom:** The command answered held, the gate committed the action, and its effect ended `not_run`.

**Cause:** The daemon took the effect stream of the command for a handler that would wait for the gate.

**Fix:** An offline submission, also of the MCP server, opens its stream with `max_running=0`, which takes only local
commits.

**Test:** `an_offline_submission_through_a_connected_daemon_claims_no_permit` in
`crates/homestate-cli/tests/end_to_end/effect_stream/capacity.rs`.
