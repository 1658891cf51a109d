# A spend overtook its device's report of a larger charge

**Found by:** a model tester of the gate.

**Symptom:** With a limit of 10,000, 17,000 were spent.

**Cause:** Overtaking assumed that a pending record can only free money.

**Fix:** A spend follows every pending system write, except the kinds that accompany ordinary writes.

**Siblings:** Relayed reports, executors' charges and escrow counters.

**Test:** `spend_follows_a_pending_report_of_a_larger_charge`.

**Cost:** Once an outcome or an escrow spend is saved behind an import, later spends wait for the import up to that record.
