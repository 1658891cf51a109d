# `effect/close` made started effects `not_run`

**Found by:** a model tester of the clients.

**Symptom:** Workers that stopped as documented lost up to 362 of 600 effects.

**Cause:** The subscriber was looked up before the start record and again after it, and could be removed in between.

**Fix:** The step that starts an effect assigns it to its subscriber (`accept_effect`), and a stream closes between
steps (`update_effect_handler`).

**Test:** `an_accepted_effect_reaches_a_stream_that_closes_before_its_routing` in
`crates/homestate-cli/src/local/effects.rs`.
