# Python's `watch` took a saved token for a prefix

**Found by** a model tester of clients, at 0.1.0.

**Symptom.** `watch(items.token)` yielded nothing and reported no error.

**Cause.** Every string was a prefix, and a token is a valid one.

**Fix.** `get_change_token` returns a token unchanged, so the iteration starts after its list.

**Test.** `test_watch_resumes_after_a_saved_token` failed before the fix.

**Cost.** None.
