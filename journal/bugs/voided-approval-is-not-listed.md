# `action approvals` omitted an action whose approval was voided

**Found by:** a model tester in the role of a user.

**Symptom:** After the approver's removal, its approved action of a held group was not listed again.

**Cause:** As in `removed-approver-leaves-action-held`.

**Fix:** The same.

**Test:** `removal_of_an_approver_lists_the_voided_approval_and_refuses_what_nobody_can_approve`.
