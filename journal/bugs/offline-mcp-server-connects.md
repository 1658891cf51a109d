# `mcp --offline` connected for `cancel_action`

**Found by:** a model tester of the clients.

**Symptom:** The call uploaded writes, and committed another held action.

**Cause:** `action/cancel` always synchronized.

**Fix:** It takes `offline`, as `action/submit` does.

**Siblings:** `sync` refuses, and `--allow-erase` conflicts with `--offline`.

**Test:** `an_offline_server_does_not_connect_for_a_cancellation`.
