# A Python handler started long after its permit had expired

**Found by** a model tester of the bindings.

**Symptom.** Another thread held the GIL in a native call when the permit arrived. The handler started 24 s after the commit and 12 s
after the deletion of its grant, and the outcome was `succeeded`.

**Cause.** The last check of the permit ran on a tokio thread. The handler's thread then waited for the GIL without a limit.

**Fix.** The bindings' `Effect` has `deadline_uptime_ms`, with a default, so existing programs compile. The handler's thread checks it
before the foreign call. Python checks it again with the GIL held, after the payload is decoded, and for an `async def` handler inside
its event loop. This check cannot be in Rust, because a call through ctypes releases the GIL.

**Test.** `foreign_handler_gets_its_deadline_and_is_not_called_after_it` and both cases of
`test_handler_does_not_start_after_its_permit` failed without their checks.

**Cost.** A late effect ends as `not_run`, even if a recheck would have passed. A delay after the handler's call counts as its running
time. Kotlin and returned coroutines have [a later fix](kotlin-handler-starts-after-permit.md).
