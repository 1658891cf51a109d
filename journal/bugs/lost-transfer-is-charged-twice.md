# A lost transfer counted twice in the period of its donor's write-off

**Found by:** the model that fixed [lost-transfer-leaves-recipient-in-debt](lost-transfer-leaves-recipient-in-debt.md), as a remainder.

**Symptom:** The recipient of a transfer spent it and was restored, and the donor was written off. `spent` was 500 for shares of 400.

**Cause:** No replica had the transfer, so it stayed in the donor's share.

**Fix:** The guard of a holder that has used a transfer lists its donors. A restored store raises their counters as far as it has a debt.

**Test:** `write_off_omits_a_spent_transfer_that_a_restore_of_its_recipient_lost` failed without the fix.

**Cost:** Each debit reads the holders' counters once more. The guard lists up to 8 donors per budget, and that of an earlier release none.

**Rejected:** Subtracting unexplained debts from a write-off. The authority cannot tell the donor, and a wrong guess frees money that may be spent.
