# A `DaemonClient` with only a `url` started an effect whose lock was revoked

**Found by** a model tester of the fixes of writes.

**Symptom.** A paused client ran an effect that had been reported as `not_run`, after a second action with its idempotency key.

**Cause.** Without a directory, the client took a missing lock file for a sign of another file system.

**Fix.** It treats the directory of `lock_path` as the store's if that has a `store.sqlite`.

**Test.** "a client with only a url starts an effect whose lock is gone only without the store" failed without the fix.

**Cost.** A remote client that has another store at the daemon's path reports each effect as `not_run`.
