# One refund id was credited twice after the deletion of a private scope

**Found by** a model tester of the fixes of the gate.

**Symptom.** Two devices refunded 400 as `return-1`, and only one knew of the deletion. Charges of 1,400 then fit a limit of 1,000.

**Cause.** A regression of [refunds in deleted scopes](deleted-scope-keeps-unknown-charge.md). One device hashed the id, and the other encrypted it. The gate
checked only a hashed id after an encrypted one, and only for an equal amount.

**Fix.** All refund ids of an action must have the same form, whatever their order and amounts.

**Siblings.** An id from before the deletion was accepted again with another amount.

**Test.** `refund_applies_once_if_only_one_of_two_callers_knows_of_the_scopes_deletion` and
`refund_in_a_deleted_scope_applies_once_even_if_it_preceded_the_deletion` failed without the fix.

**Cost.** An action that was refunded before the deletion of its private scope takes no further refund, as in 0.4.0. Only the lost key could tell a new id
from a repeated one.
