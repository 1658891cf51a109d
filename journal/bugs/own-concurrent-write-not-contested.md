# The submitter's own offline write never set `contested`

**Found by:** a model tester of the gate.

**Symptom:** A phone saved a rule offline while the gate held its booking. The booking committed without the rule, and
was not contested.

**Cause:** All writes of the submitter were exempt.

**Fix:** When a store receives a gated commit, it checks once the writes that it has saved so far and that the gate
lacked. Writes that the gate made for its actions stay exempt.

**Test:** `submitters_write_contests_only_if_it_precedes_the_receipt_of_the_decision` failed before the fix.

A later fix covers [a decision that arrives during a rewind](rewind-misses-own-contesting-write.md).
