# A restored store whose enrollment was lost counted as complete

**Found by** simulator seed 2800025713 (K87), in which a hold never ended.

**Symptom.** A store that had lost data synchronized during a hold, before another store reported its enrollment. `incomplete_reports` never
listed it. At its next session it reported as complete, which ends a hold without its lost commits.

**Cause.** A sync forgets the loss unless the hold awaits the store, and the hold awaited it only later.

**Fix.** A store also records an incomplete report while the hold may yet await it.

**Siblings.** A repaired store and one without its guard use the same function.

**Test.** `report_of_a_restored_store_stays_incomplete_if_its_enrollment_returns_after_its_sync`.
