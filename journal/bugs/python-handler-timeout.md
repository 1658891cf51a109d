# A Python handler was abandoned after 300 s

**Found by** a model tester of clients.

**Symptom.** The outcome was `unknown`, and the exit ended the handler in its effect.

**Cause.** The bindings inherited the library's timeout, which cannot cancel a foreign call.

**Fix.** A foreign handler has no timeout.

**Test.** Only the tester's script, which takes 5 minutes.

**Cost.** A handler that never returns blocks `close`.
