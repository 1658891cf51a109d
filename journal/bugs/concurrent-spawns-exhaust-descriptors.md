# Handlers that started at once left a daemon's store no descriptor

**Found by:** `simultaneous_local_commits_do_not_exhaust_the_descriptors_of_a_daemon`, in 2 of 48 runs on a loaded machine.

**Symptom:** Submissions failed with "Too many open files" at the rollback guard.

**Cause:** A start has about 12 descriptors open for a moment, and every worker thread could be in one.

**Fix:** At most one local handler starts at a time for each 128 descriptors of the limit. Running handlers are not limited, so
one that submits an action cannot deadlock.

**Siblings:** Gated effects have `max_running`, and do not wait here, because their permits would expire.

**Test:** That test. In alternating runs under load it failed 4 of 132 times without the fix, and 0 of 132 with it.
