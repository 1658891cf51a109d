# A power loss made the next sync skip a repair

**Found by** a model tester, as a lead.

**Symptom.** `verify` reported damage, the power failed, and the next sync left the store damaged.

**Cause.** The flag in `store.lock` was written without a sync.

**Fix.** Setting it syncs the file. A read that finds damage takes the same path.

**Test.** `the_next_sync_repairs_what_verify_has_found_before_a_power_loss`.
