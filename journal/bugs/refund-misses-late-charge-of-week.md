# A refund missed the late charge of a week that began in the previous month

**Found by** a model tester of recent fixes.

**Symptom.** That week's only action declared 0. In the next week its report charged 600, the budget became monthly, and the 600 were
refunded. `spent` stayed 600.

**Cause.** The week had no entry in the past charges, so the report added one at its start, which the month did not count. The change of
the period added a second one, and the refund found only the first.

**Fix.** A period without an entry gets one at the time of the action's decision.

**Test.** `refund_finds_a_late_charge_of_a_week_that_began_in_the_previous_month` failed without the fix, and the script passes.
