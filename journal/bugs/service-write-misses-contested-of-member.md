# The service's writes never contested a signed-in member's commit

**Found by:** a model tester of the gate.

**Symptom:** `contested` stayed false after the service's scheduled write.

**Cause:** The authority skipped the service's writes, which was right while it was the only submitter without a store.

**Fix:** Every user write of a round is compared with the watches. `WriteHeader::contests` alone exempts the submitter's.

**Siblings:** `webhook-success-write-misses-contested`.

**Test:** `write_of_the_service_contests_a_members_commit`.

**Cost:** A round with a user write of the service now loads the new watches. The time was not measured.
