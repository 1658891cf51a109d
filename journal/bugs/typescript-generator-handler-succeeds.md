# A TypeScript generator was a successful handler

**Found by:** a model tester of the clients.

**Symptom:** None of its body ran, and the effect was `succeeded` and charged. A thrown value without a string form left its effect pending.

**Cause:** The returned generator counted as a result, and `String(error)` could throw.

**Fix:** A generator function is a `TypeError`, and a returned generator is `unknown`, as in Python. Any thrown value is `unknown`.

**Siblings:** Both device clients.

**Test:** `a generator is no success, and any thrown value is unknown`.
