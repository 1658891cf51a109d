# Python handlers that submitted an action deadlocked the device

**Found by:** a model tester of the clients.

**Symptom:** With a backlog of over 512 effects, no handler returned.

**Cause:** Handlers occupied every thread of the pool that their calls of the device needed.

**Fix:** Each handler gets a thread of its own. The first version lacked the runtime's context, so `close` in a handler
waited for itself, as `test_close_in_a_handler_returns_and_keeps_the_outcome` showed.

**Test:** `foreign_handler_leaves_the_blocking_pool_free` in `crates/homestate-ffi/src/action.rs`.
