# The charge of an escrow action that declared 0 never reached the budget

**Found by:** a model tester of the gate.

**Symptom:** The action showed `charged` 7000, and the budget `spent` 0.

**Cause:** The period of an escrow spend follows from its holder's counter, which a spend of 0 does not move. The ledger
took the spend for an earlier period's.

**Fix:** The first credit of such a spend fixes its period in the record: the current one, unless a later spend of the
holder fell in an earlier period.

**Test:** `charge_of_an_escrow_action_that_declared_0_is_counted_in_one_period` in `crates/homestate/tests/actions`. It
failed before the fix.

**Rejected:** Comparing the counters with `>=` would credit a later refund to a period that was never charged.
