# A returning holder's report did not replace its write-off

**Found by:** a model tester of the gate.

**Symptom:** After a write-off of 1,000 and a reported spend of 100, `spent` stayed 1,000.

**Cause:** A write-off was reduced only by the holder's debt.

**Fix:** When the holder settles, the rest of this period's write-off becomes its share again, within the escrow cap
(see [the regression](reverted-write-off-exceeds-escrow.md)).

**Test:** `returning_holder_is_charged_only_its_spends_in_the_period_of_its_write_off` in
`crates/homestate/tests/actions`. It failed before the fix. `written_off_holder_that_returns_is_not_charged_twice`
expected the full charge, and was corrected.
