# After SIGTERM, the daemon's own handler could not use the store

**Found by** a model tester of clients.

**Symptom.** The handler's `put` failed, and the outcome was `unknown`.

**Cause.** The HTTP server stopped after 2 s, before the wait for the handler.

**Fix.** It stops after the daemon's own effects have ended.

**Test.** `the_daemons_handler_uses_the_store_after_sigterm` failed before the fix.
