# `close` made an applied `erase` raise `InvalidInputError`

**Found by:** a model tester of the clients.

**Symptom:** That error says that nothing was changed.

**Cause:** A call in flight and a call after the closing had one error.

**Fix:** The former is `ClosedDuringCall`, which the bindings report as unavailable.

**Siblings:** Every online call of every binding.

**Test:** `test_an_interrupted_online_call_is_unavailable`.
