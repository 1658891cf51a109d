# Python's `close` made a running handler's calls fail

**Found by** a model tester of clients.

**Symptom.** The handler got "the device was closed", and the outcome was `unknown`.

**Cause.** The handle was withdrawn before the wait for handlers.

**Fix.** `close` stops new effects, waits for the running ones, and only then withdraws the handle.

**Test.** `test_handler_uses_the_device_while_close_waits_for_it` failed before the fix.
