# An MCP error showed keys of a scope outside `--scopes`

**Found by:** a model tester of the clients.

**Symptom:** The model reused another caller's request id. The error had that action's status, with the private keys
that had changed.

**Cause:** Only some tools filtered a status.

**Fix:** `present_status` filters every status, and the error does too.

**Siblings:** `submit_action`, `submit_group`, `explain_action` and `get_action_status`. `cancel_action`, `list_actions`
and `audit_action` already filtered.

**Test:** `status_shows_a_model_no_key_and_no_request_id_of_another_scope` fails on 0.4.0.
