# A stopping daemon closed a submitter's connection before its response

**Found by** a model tester of clients, as a regression of `daemon-panics-at-shutdown`.

**Symptom.** On SIGTERM the daemon waited for its handler and stored `succeeded`, but in 16 to 18 of 20 stops the waiting
`action submit` exited with a connection error.

**Cause.** The daemon aborted every connection as soon as the effects had ended.

**Fix.** It closes the listeners, idle connections and event streams, and gives the requests in progress 2 s.

**Test.** `a_stop_finishes_a_request_and_waits_for_no_stream_or_idle_connection` failed before the fix.

**Cost.** A waiting request delays the exit by up to 2 s. One that needs longer still fails, and a retry returns the action's status.
