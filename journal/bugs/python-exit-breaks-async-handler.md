# An `async def` handler could not resolve a name during the exit

**Found by:** a model tester of the clients.

**Symptom:** The handler raised, and its effect became `unknown`.

**Cause:** The exit waits for handlers in `atexit`, when thread pools accept no more work.

**Fix:** The event loop of the handler then runs such work on its own thread. Rejected: closing the device in the
earlier hook of `threading`, which runs while non-daemon threads may still use it.

**Test:** `test_coroutine_handler_resolves_a_name_during_the_exit` in
`crates/homestate-ffi/tests/python/test_handlers.py`.
