# A group with many writes was quadratic

**Found by:** a model tester of limits.

**Symptom:** 140,000 writes in two actions took 86 s.

**Cause:** Each write of the second action scanned the pending writes of the first.

**Fix:** As `write-after-erasure-is-quadratic.md`. The script takes 1.7 s.

**Siblings:** As there.

**Test:** As there.
