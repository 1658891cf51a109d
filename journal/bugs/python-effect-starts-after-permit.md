# Python handlers waited for a thread beyond their permits

**Found by:** a model tester of the clients.

**Symptom:** With 700 held actions, handlers started over 20 s after their grant was deleted.

**Cause:** Each handler was queued on a pool of 512 threads after its start record.

**Fix:** Each handler gets a thread of its own, and the capacity is 512: see queued-effect-outlives-permit.md.

**Test:** `foreign_handler_leaves_the_blocking_pool_free` in `crates/homestate-ffi/src/action.rs` shows that no handler
is queued on the pool. The limit of 512 has no test of its own.
