# The ledger missed a lost commit that arrived after the hold

**Found by:** the simulator, in seed 910085498 of commit fd4c218.

**Symptom:** The ledger showed 915 spent for charges of 1,054. The trace shows the missing 139 as a gated commit that a
restore lost, whose submitter was then removed.

**Cause:** The ledgers were rebuilt only at the end of a hold and at a store's report. A removed submitter never
reports, and a peer's ordinary upload can deliver its record.

**Fix:** In a restored household, an upload that adds a gated spend rebuilds the ledgers.

**Test:** `lost_commit_of_a_removed_device_is_charged_when_a_peer_delivers_it` in `crates/homestate/tests/actions`. It
failed before the fix.

**Cost:** In a restored household, up to two lookups for each uploaded action record.

**Not done:** The simulator still compares the ledger with the charges only in seeds with one period and no lost device
data.
