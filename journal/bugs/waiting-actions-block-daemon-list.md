# Large actions that waited kept a daemon's `list` from running

**Found by** a model tester of the gate.

**Symptom.** Offline, 13 submissions of 1 MB waited for their decisions, and `list` got 503.

**Cause.** A request kept four times its body in the daemon's only memory budget until its response.

**Fix.** Once it is parsed, a large action, report or policy moves to a second budget, at the size of its body.

**Test.** `large_actions_that_wait_leave_memory_for_other_requests` failed before the fix.

**Cost.** A daemon may hold a further 128 MiB of bodies. Beyond that such a request gets 503 at once.
