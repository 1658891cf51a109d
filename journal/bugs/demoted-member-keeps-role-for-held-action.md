# A demoted member's held action kept the former role

**Found by:** a model tester of the gate.

**Symptom:** A signed-in owner's schedule put a grant and sent a webhook after that member's demotion.

**Cause:** The held content stores the principal of the submission.

**Fix:** Each evaluation and each recheck takes the role from the member's record, through `find_current_principal`.

**Siblings:** Groups, approvals, dependencies, webhooks and `writes_on_success`. The record has the role of the member's last
request to the authority.

**Test:** `held_action_is_decided_with_the_current_role` and `webhook_is_rechecked_with_the_current_role`. The simulator has
it with `--contracts`.
