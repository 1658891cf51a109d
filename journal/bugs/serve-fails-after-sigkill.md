# `serve` reported a killed daemon as running

**Found by** a model tester of leads.

**Symptom.** `serve` exited with "a daemon already runs".

**Cause.** A handler between its fork and its exec shared the lock of `daemon.json`.

**Fix.** `serve` retries for the 2 s that it waits for the store.

**Test.** Only the tester's script, which delays the exec with strace. A Rust test would have to release the lock within 2 s.

**Cost.** A second `serve` beside a running daemon fails after 2 s.
