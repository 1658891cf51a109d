# Two anonymous clients overwrote each other (K72, K120)

**Found by** a model review of the known bugs.

**Symptom.** Both puts got 200, and the first value was gone.

**Cause.** All anonymous clients of a daemon were one writer.

**Fix.** They have no versions of their own ([the design](../write-basis.md)). Each TypeScript `DaemonClient` is a session.

**Siblings.** Deletes, imports, actions and reports.

**Test.** `an_anonymous_client_replaces_no_value_of_its_daemon_without_a_token_or_overwrite`. The property tests in `end_to_end/overwrites/properties.rs`.

**Cost.** An anonymous client that puts one key repeatedly gets 409. That has an upgrade step.
