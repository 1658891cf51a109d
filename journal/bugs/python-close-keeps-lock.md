# Python's `close` returned while the store was locked

**Found by** a model tester of clients.

**Symptom.** An open after `close` raised `LockedError` while another thread watched.

**Cause.** A call in progress held a handle.

**Fix.** `close` ends the waits for changes, and waits for every call in progress.

**Test.** `test_close_ends_a_watch_and_releases_the_store` failed before the fix.
