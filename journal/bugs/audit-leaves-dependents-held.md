# The record audit failed with undecided dependents

- **Found by:** a model developer, in a run of `tests/audit`.
- **Symptom:** `justification.actions_are_decided` had 22 violations, each held with `dependency`.
- **Cause:** A dependent [now waits](dependent-precedes-reported-success-writes.md) for the report of an action that has `writes_on_success` and no executor. The recorder sent none.
- **Fix:** `advance_plan` reports that success. No check changed.
- **Siblings:** The simulator gives such a dependency no `writes_on_success`. A group does not wait for them.
- **Test:** The audit itself, which passed afterwards.
