# A local dependent committed before its dependency's `writes_on_success`

**Found by:** a model tester of the gate.

**Symptom:** A peer relayed another device's report, and the dependent's write conflicted with the later success write.

**Cause:** As in `full-round-commits-dependent-too-early`.

**Fix:** The same. The dependent is held until the gate has applied the writes.

**Test:** `local_dependent_waits_for_the_success_writes_of_a_relayed_report`.
