# A webhook's `writes_on_success` never contested the service's commit

**Found by:** a model tester of the gate.

**Symptom:** `contested` stayed false.

**Cause:** The comparison ran only in rounds with a device's input.

**Fix:** It runs in every round that has user writes.

**Siblings:** The service's report of another submitter's action.

**Test:** `success_write_of_a_webhook_contests_the_services_commit`.
