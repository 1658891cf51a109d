# The gate asked for the approvals of a group that the budget could not pay

**Found by:** a model tester of the gate.

**Symptom:** Two spends of 9,000 under a limit of 10,000 were refused only after both approvals.

**Cause:** Each action's spend was compared alone.

**Fix:** `find_unpayable_spend` adds the spends in order, for one action and for a group.

**Siblings:** Spends of the group that need no approval, and allowances with a common parent.

**Test:** `nobody_is_asked_to_approve_a_group_that_the_budget_cannot_pay`.
