# After the upgrade from 0.1.0, a longer period omitted earlier escrow spends

**Found by.** The model that fixed [upgrade-forgets-past-charges](upgrade-forgets-past-charges.md), as a remainder.

**Symptom.** A daily budget of 0.1.0 became weekly after the upgrade, and `spent` lacked the escrow spends of the week's earlier
days.

**Cause.** 0.1.0 stored no period for an escrow spend.

**Fix.** A change of the period dates each such spend by its record's timestamp, bounded below by the last gate decision that its
device had, and above by the holder's counters and later spends. The date is stored, so a refund finds it.

**Test.** `longer_period_counts_the_escrow_spends_of_earlier_days`, with clocks that are right, behind and ahead. It failed
without the fix.

**Cost.** The date is an estimate that only ever adds to `spent`. A clock that was ahead, or a later report, can count an older
spend. A clock that was behind hides a spend unless a gate decision preceded it in the period: nothing else dates it. Both end
with the month of the upgrade.
