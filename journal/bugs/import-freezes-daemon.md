# Effect streams that opened during an import froze the daemon

**Found by:** a model tester of the clients.

**Symptom:** Reads waited 20 s, and the import exited 1 although it was saved.

**Cause:** Opening a stream, and the last step of a cancellation, waited for the actions' lock on one of two runtime
workers.

**Fix:** Both wait in `block_in_place`.

**Test:** `a_subscription_that_waits_for_a_step_leaves_the_runtime_free` in `crates/homestate-cli/src/local/effects.rs`.
The cancellation has no test.
