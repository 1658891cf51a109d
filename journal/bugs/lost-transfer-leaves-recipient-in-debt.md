# A restored store that had spent a lost transfer got no share again

**Found by.** A model tester of the core.

**Symptom.** The recipient of a transfer spent it and was restored, and the donor was lost. The recipient's `local_share` stayed 0
in every period.

**Cause.** The guard keeps what a holder spent and not what it received. A negative balance blocked every grant.

**Fix.** A grant also covers the debt. It is made only while charges and shares fit in the limit, so the amount is reserved if the
transfer arrives later.

**Test.** `holder_that_spent_a_transfer_which_its_restore_lost_gets_a_share_again` failed without the fix. The script passes.

**Later fix.** [The donor's write-off](lost-transfer-is-charged-twice.md).
