# A renewed permit let an effect start after its expiry

**Found by** a model developer, as a lead from the code.

**Symptom.** A copied or restored store resubmitted an action and claimed its permit without starting the effect. The renewal succeeded after the expiry.

**Cause.** The first claim deleted the stored expiry, and the store counts the age from its resubmission.

**Fix.** If a claim computes an expiry that is over 1 s later than the stored one, the gate keeps the latter while the effect is pending.

**Test.** `renewed_permit_of_a_resubmitted_action_keeps_the_first_expiry` failed before the fix.

**Cost.** One system item, `\0permit-expiries`, which fd4c218 ignores.
