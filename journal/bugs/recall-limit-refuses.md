# Spends were refused from the 65th waiting recall

**Found by:** a model tester of the gate.

**Symptom:** Of 120 held spends, 36 were `over_budget` although a connected hub held the money.

**Cause:** `debit_budget` answered a full table of reservations as it did a lack of money.

**Fix:** The action is held until the table has room.

**Test:** `spends_beyond_the_table_of_recalls_wait_for_it` in `crates/homestate/tests/actions`. It failed before the
fix.
