# A slow clock hid an escrow spend of 0.1.0 from a longer period

**Found by:** the model that fixed [upgrade-forgets-past-escrow-spends](upgrade-forgets-past-escrow-spends.md), as a remainder.

**Symptom:** A daily budget became weekly after the upgrade. With a device's clock two days behind, `spent` was 8 for the week's spends of 14.

**Cause:** The spends were dated by the device's wall clock.

**Fix:** A spend gets the latest date that the holder's counters, its later spends and later gate commits allow. The wall clock dates only the
spends before the two periods that the counters prove. Those proofs bound its lag, which is added. A result before the device's enrollment, or before
a gate commit that it had, is ignored.

**Test:** `slow_clock_hides_no_escrow_spend_from_a_longer_period` failed without the fix.

**Cost:** Until the longer period ends, it can also count the spends of one old period before its start, and any older one that no monotonic clock
or gate commit dates. A clock that was corrected [can still hide a spend](../limits/what-earlier-releases-did-not-record.md).
