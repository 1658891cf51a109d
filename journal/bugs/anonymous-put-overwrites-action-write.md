# An anonymous put overwrote a named caller's action or report write

**Found by** a model tester of the gate.

**Symptom.** Status 200, and the value was gone.

**Cause.** The table of identified writes had only the versions that a submission returned.

**Fix.** The table is deleted. An anonymous client has no versions of its own ([the design](../write-basis.md)).

**Siblings.** Every kind of write, by either side.

**Test.** `an_anonymous_client_replaces_no_value_of_its_daemon_without_a_token_or_overwrite`. The property tests in `end_to_end/overwrites/properties.rs`.
