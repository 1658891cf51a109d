# `serve` reported a killed daemon as running

**Found by** a model tester of leads.

**Symptom.** `serve` exited with "a daemon already runs".

**Cause.** A handler between its fork and its exec shared the lock of `daemon.json`.

**Fix.** `serve` retries for the 2 s that it waits for the store.

**Test.** `daemon_opens_the_store_once_a_killed_daemons_lock_is_released` fails without the retry. The tester's script delayed the exec with strace.

**Cost.** A second `serve` beside a running daemon fails after 2 s.
