# A dependency's own write made a read stale after 90 days

**Found by:** a model tester of the gate.

**Symptom:** A dependent that was scheduled 130 days ahead was refused with `stale_read`.

**Cause:** The dependency's summary lacks its write versions.

**Fix:** A summary pass leaves the records and receipts that a held action or a pending effect follows.

**Siblings:** The actions of a group whose effect still waits. A dependent that arrives after the summary may still be stale,
which is safe.

**Test:** `scheduled_dependent_keeps_its_dependency_from_becoming_a_summary`.

**Cost:** Each pass reads the held actions once.
