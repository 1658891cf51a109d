# A refund missed a spend that a merge had moved

**Found by** a model tester of recent fixes.

**Symptom.** A restore lost a change from daily to monthly, and the next day's spend of 900. After an override and the report, the budget
became monthly and the spend was refunded. `spent` stayed 900.

**Cause.** The merge charged the spend to the day of its decision. The refund looked for the start of the lost period, which had no charge.

**Fix.** A gated spend's credit goes to the past charge that contains its decision, if there is one. An escrow spend's goes to the last
period that has charged it, as the merge assigns it.

**Test.** `refund_finds_the_day_to_which_a_merge_has_moved_its_spend` failed without the fix, and the script passes. The escrow case has
no test of its own.
