# A report of `failed` was accepted while a TypeScript handler ran

**Found by:** a model tester of the clients.

**Symptom:** After the daemon's restart the outcome was `unknown`. The report freed the idempotency key, and the effect ran twice.

**Cause:** Only `--exec` took a `HandlerLock`.

**Fix:** The device creates the lock's file before it streams an effect, and names it in `lock_path`. The handler locks the existing file, and does not start if it is gone. The device removes an unlocked file when the effect ends or a void report arrives. A lock that the handler creates itself was rejected: a paused process could take it after the report.

**Siblings:** An embedded `Device` after its timeout, and a command's `--exec` beside a daemon. A `DaemonClient` with only a URL locks the file if it can open it. Any other client of the stream can use `lock_path`; one that does not, or that is on another file system, is still taken on trust. Python, Kotlin and Swift handlers have no timeout and end with their store's process.

**Test:** `a failure is not reported while a handler outlives its daemon`, and `either_the_lock_or_the_revocation_succeeds`.

**Cost:** One file is created and removed for each streamed effect, without a sync. Those system calls take 13 µs, as a median on a loaded machine. A killed daemon leaves that empty file. A void report that is itself refused, because the effect is pending, still makes a handler that has not started `not_run`.
