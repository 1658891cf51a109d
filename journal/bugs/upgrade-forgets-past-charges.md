# After the upgrade from 0.1.0, a longer period omitted earlier spends

**Found by.** A model's reading of the code, as a lead. The test reproduced it.

**Symptom.** A daily budget of 0.1.0 became weekly after the upgrade, and `spent` lacked the week's earlier days.

**Cause.** 0.1.0 kept no charge of an ended period, so the converted ledger had none.

**Fix.** A change of the period raises the past charges to the gated spends in the action records.

**Test.** `longer_period_counts_the_gated_spends_of_earlier_days`, which failed without the fix.

**Cost.** A change of the period reads every action record. Escrow spends have [their own fix](upgrade-forgets-past-escrow-spends.md).
