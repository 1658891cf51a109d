# A Kotlin handler, or a returned Python coroutine, started after its permit

**Found by** the model developer of [the fix for Python](python-handler-starts-after-permit.md), from reading.

**Symptom.** With a stall of 11 s injected into the runtime, the effect ran and was `succeeded`.

**Cause.** A thread that enters the JVM waits for a running garbage collection, after the check in Rust. A coroutine from a plain function,
such as `lambda effect: book(effect)`, waits for the GIL while its event loop is created, after the check in Python.

**Fix.** `deadline_uptime_ms` is a UniFFI custom type, and an alias of the integer in each language. Its Kotlin converter checks the permit,
as the last step of decoding the effect, and a late one is `not_run`. Python checks again in the event loop. It then closes the coroutine,
and the outcome is `unknown`, because the plain function may have done a part of the effect. A function that itself runs beyond the
permit is in progress, so its coroutine runs.

Swift needs no change, by reading: it has no collector or global lock, and the checking thread calls the handler directly.

**Test.** The action `stalled` in `DeviceTest.kt`, and `test_returned_coroutine_starts_after_the_permit_only_if_its_handler_ran_that_long`,
failed without their checks. Both defects are outside Rust. JNA did not call a `CallbackThreadInitializer`, so the test stalls a lookup.

**Cost.** One more foreign call for each gated effect in Kotlin. A pause that begins after the check counts as the handler's running time.
