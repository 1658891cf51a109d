# An action's write did not supersede what its listing returned

**Found by:** a model tester who checked a record of requests against the promises.

**Symptom:** An action with a `list` token and `accept_conflicts` committed, and the conflict stayed.

**Cause:** `prepare_writes` looked only for a read of the key itself.

**Fix:** It shares `ReadToken::find_basis` with `put --replaces`. The gate computes the basis of a listed key again,
because the submitter may lack the listed versions.

**Test:** `write_supersedes_what_a_listing_returned_on_any_replica` in `crates/homestate/tests/actions`. It failed
before the fix.

**Cost:** One item lookup at the gate for each write under a listed prefix.
