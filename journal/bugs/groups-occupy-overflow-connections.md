# Groups occupied a full daemon's overflow connections

**Found by:** a model tester of the clients.

**Symptom:** A `get` had no answer until four groups' effects had ended.

**Cause:** The list of waiting operations lacked `action/submit-group`.

**Fix:** An overflow connection serves only reads and a list of writes that a handler may need, so a new operation is refused by default.

**Siblings:** `erase`, and every other operation that needs the cloud. `action/report` and `action/cancel` may wait for the cloud, up to their timeouts.

**Test:** `a_handler_is_served_behind_submitters_that_occupy_every_connection`.
