# `export` hung on a paused daemon

**Found by** a model tester of clients.

**Symptom.** The command still waited after 90 s.

**Cause.** The client probed the daemon only until the response's head.

**Fix.** It also probes between the chunks of an export and of a JSON response.

**Test.** `export_fails_if_the_daemon_stops_during_its_response` failed before the fix.
