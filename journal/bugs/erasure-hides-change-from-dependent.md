# An erasure hid a change from a dependent's key read

**Found by:** a model tester of the gate.

**Symptom:** A dependent committed with the read of a key that another device had erased and its dependency had put again.

**Cause:** The dependency had superseded nothing, which counted as proof that the reader had missed nothing.

**Fix:** If no version of a key read is live, an erasure after the read makes it stale, and a write that found no version
proves nothing.

**Siblings:** A purged tombstone, which has no test.

**Test:** `erasure_before_a_dependency_makes_the_key_read_stale`.
