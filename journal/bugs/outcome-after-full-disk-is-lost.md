# An offline daemon never stored an outcome that a full disk had delayed

**Found by** a model tester of the clients.

**Symptom.** A handler exited with `failed` while the disk was full. Space returned, but the action had no outcome until SIGTERM, and
then became `unknown` and stayed charged.

**Cause.** The result waited in memory for a later step, which only a session or another effect ran.

**Fix.** The task that runs effects retries each second, and so do `stop_effects` and `close`. That includes the `not_run` that follows
a failed write of the guard.

**Test.** `an_offline_daemon_stores_an_outcome_once_the_disk_has_room` failed before the fix.

**Cost.** One failed step per second while the disk is full.
