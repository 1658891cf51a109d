# A daemon's action overwrote a concurrent put (K17)

**Found by** a model review of the known bugs.

**Symptom.** 196 to 254 of 300 races lost the put.

**Cause.** The check and the basis were in two transactions.

**Fix.** The transaction that saves the action computes both.

**Siblings.** Groups, reports, and an action that waits for a connection, whose refusal is fixed with its basis.

**Test.** The property tests in `end_to_end/overwrites/properties.rs` race each kind of write.
