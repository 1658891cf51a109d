# An outage let a store without conditional writes become the archive

- **Found by:** a model reviewer of the assumptions about object stores.
- **Symptom:** The repeated backup succeeded.
- **Cause:** The owner record was the probe, and stayed if that failed.
- **Fix:** A probe with an object of its own precedes the owner record.
- **Siblings:** Restores and moves write the same record.
- **Test:** `a_store_without_conditional_writes_never_has_an_owner_record`.
- **Cost:** Two more requests for each new owner. An owner record of 0.4.0 is not probed again.
