# A group's effect started after an earlier action was reported as `failed`

**Found by:** a model tester of the gate.

**Symptom:** The flight had no executor and was reported as `failed`. The hotel's effect still ran.

**Cause:** Groups tested for completion before they tested for failure, and dependencies the other way round.

**Fix:** `has_completed` is false for a void outcome. Such a report ends the waiting effects at once, and each recheck tests
the actions that it follows.

**Siblings:** A webhook that is already in the outbox, and a committed dependent whose effect has not started.

**Test:** `reported_failure_of_an_action_without_an_executor_stops_the_later_effects` and
`effect_does_not_start_after_its_dependency_was_reported_as_failed`.
