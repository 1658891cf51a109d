# A report on a lost commit refunded another action's spend

- **Found by:** a model tester of the fixes. [An earlier fix](fd4c218-lost-commit-stays-charged.md) had caused it.
- **Symptom:** a restore lost a purchase and a timer, and a copy repeated the purchase. A `failed` report on the timer freed its amount.
- **Cause:** the copy's record hid the lost purchase, so the timer seemed the only explanation of the counter.
- **Fix:** every guarded amount counts, and nothing is inferred if a guarded request id has the record of another commit.
- **Test:** `lost_commit_does_not_get_the_spend_of_one_that_a_copy_has_repeated` failed without the fix.
- **Cost:** none.
