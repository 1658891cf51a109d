# `close` on a worker thread of an `async def` handler never returned

**Found by:** a model tester of clients.

**Symptom:** `await asyncio.to_thread(device.close)` hung, and the store stayed locked.

**Cause:** The library recognized a handler by its thread, so `close` waited for the handler that awaited it.

**Fix:** A context variable marks the handler's loop and the calls that it passes to thread pools. There `close` only starts the shutdown.

**Test:** `test_close_on_a_thread_of_a_coroutine_handler_returns`, in Python. It fails with the earlier wheel.

**Cost:** None. A handler that starts a thread by other means, and waits for its `close`, still deadlocks.
