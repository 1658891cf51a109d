# A transfer was applied twice after its store's restore

**Found by:** a model tester of the gate.

**Symptom:** A retry with the same id raised the recipient's share from 300 to 600.

**Cause:** The ids were in a local document, which is neither replicated nor guarded.

**Fix:** A transfer id has a receipt in the log and an entry in the rollback guard. The document is still read for the
ids of earlier releases.

**Test:** `transfer_id_outlives_a_restore_and_a_copy_of_the_store` in `crates/homestate/tests/actions`. It failed before
the fix.

**Cost:** A transfer with an id fails while the guard is full.
