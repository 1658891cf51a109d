# Writes that waited for an import took every thread of the daemon

- **Found by:** a model tester of the service interfaces.
- **Symptom:** With 700 puts behind an import, a read got no answer.
- **Cause:** Each request that waits for the store's lock occupies one of the runtime's 512 threads.
- **Fix:** Beyond 128 writes, 16 searches and one long operation, requests wait without a thread. So do other requests beyond 64, while an import, a compaction or a verification runs.
- **Siblings:** Actions and searches. The bindings have their callers' threads, and are not covered.
- **Test:** `requests_behind_an_import_leave_threads_for_reads`.
