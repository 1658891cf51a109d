# A Python handler was abandoned after 300 s

**Found by** a model tester of clients.

**Symptom.** The outcome was `unknown`, and the exit ended the handler in its effect.

**Cause.** The bindings inherited the library's timeout, which cannot cancel a foreign call.

**Fix.** A foreign handler has no timeout.

**Test.** `foreign_handler_that_runs_for_a_year_keeps_its_outcome` fails with a timeout of 300 s.

**Cost.** A handler that never returns blocks `close`.
