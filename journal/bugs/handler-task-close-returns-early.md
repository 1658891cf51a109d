# Python's `close` returned early in a task that a handler had scheduled

**Found by:** a model tester of the fix of [async-handler-close-deadlocks](async-handler-close-deadlocks.md), which had caused it.

**Symptom:** Reopening the store then failed with `LockedError`, for any device.

**Cause:** asyncio copied the handler's mark into other tasks for good.

**Fix:** The mark names the handler's device, and is cleared in every copy when the handler returns.

**Test:** `test_close_waits_in_a_context_that_outlives_its_handler`. It failed before the fix.

**Cost:** None.
