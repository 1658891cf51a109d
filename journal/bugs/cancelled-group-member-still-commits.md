# A group committed although one of its actions was cancelled

**Found by:** a model tester of the gate.

**Symptom:** A group's request waited behind an upload. After a cancellation of any action but the first, the group committed
and sent a webhook.

**Cause:** `update_queued_requests` compared only the request's own id with the cancelled actions.

**Fix:** The cancellation of any action that a queued request carries replaces that request.

**Siblings:** A cancellation in the guard of another store on the machine was also checked only for the first action, and now
is for each. That has no test.

**Test:** `cancellation_of_any_action_of_a_queued_group_refuses_the_group`. The simulator has it with `--contracts`.
