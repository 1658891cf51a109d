# A daemon panicked while it stopped

**Found by** model testers of clients, under load.

**Symptom.** After SIGTERM it printed a panic: "A Tokio 1.x context was found, but it is being shutdown".

**Cause.** Nothing awaited the tasks of HTTP connections. One that was in `block_in_place` resumed after the runtime's end, and polled a timer.

**Fix.** The daemon aborts those tasks and waits for them before it closes the store.

**Test.** `the_server_stops_only_after_a_blocking_call_has_returned` tests the new function, so it did not run before the fix.
With 36 change streams and 12 other clients, 2 of 100 stops panicked before it, and none of 400 after it.

**Cost.** The exit waits for a running `import`, `verify` or `compact`.
