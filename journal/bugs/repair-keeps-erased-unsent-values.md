# A waiting repair kept erased values that were unsent at the rebuild

**Found by** a model tester of the fixes of repairs.

**Cause.** A downloaded erasure cleared the former log, and not the salvaged rows.

**Fix.** Each salvaged put that the erasure lists becomes a retirement, so its actor's sequences keep no gap.

**Remains.** The names of erased keys stay in the files until the repair ends.

**Test.** `tests/known_bugs/scripts/repairs/repair-keeps-erased-unsent-values.py`, which the tester saw fail.
