# An action waited for an approver who had been removed

**Found by:** a model tester of the gate.

**Symptom:** It stayed `needs_approval` until its expiry.

**Cause:** A removal did not make the waiting approvals due.

**Fix:** It does.

**Siblings:** `voided-approval-is-not-listed`.

**Test:** `removal_of_an_approver_lists_the_voided_approval_and_refuses_what_nobody_can_approve`.
