# An unclaimed commit did not expire in an idle household

**Found by:** a model tester of the gate.

**Symptom:** After its expiry the commit had no outcome, and the next spend was refused as `over_budget`.

**Cause:** An idle household has no timer, and a round evaluated requests before expiries.

**Fix:** A submission first ends the expired actions that wait for their submitter. Reads are covered by
[idle-budget-period](idle-budget-period.md).

**Test:** `expired_unclaimed_commit_frees_its_money_before_the_next_spend_of_an_idle_household` in
`crates/homestate/tests/actions`. It failed before the fix.
